"""Delta's upkeep runs during the backup of a table that was imported from S3. The table has a spare of every file."""

from held_import import UPKEEP, Delta
from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    delta = Delta(r)
    delta.run("append(1); append(2)")
    r.must(*delta.command)
    r.start()
    if CONTROL:
        delta.run(UPKEEP)
        backup = r.cli("backup", "t", "--to", r.vault)
    else:
        with delta.held(("backup", "t", "--to", r.vault), lambda _, path: path.endswith(".parquet")) as backup:
            delta.run(UPKEEP)
    assert r.rows("SELECT id FROM t ORDER BY id") == ["1", "2"]
    if backup.returncode != 0:
        return True, f"the backup of a sound table ends with {backup.returncode}"
    r.must("recover", "t", "--from", r.vault, "--replace")
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2"], f"the recovered table gives {got}"


main(test)
