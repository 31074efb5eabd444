"""Delta's upkeep runs during step 1 of a cut-over. An import that succeeds must have its rows."""

from held_import import UPKEEP, Delta
from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    delta = Delta(r)
    delta.run("append(1); append(2)")
    with delta.held(delta.command, lambda _, path: path.endswith(".parquet")) as command:
        if not CONTROL:
            delta.run(UPKEEP)
    if command.returncode != 0:
        # A held request that has timed out says nothing about the race.
        assert "VACUUM" in command.log.read_text(), "the import failed for another reason than Delta's upkeep"
        r.must(*delta.command)
    delta.run(UPKEEP)
    r.start()
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2"], f"after an import that succeeded, the table gives {got}"


main(test)
