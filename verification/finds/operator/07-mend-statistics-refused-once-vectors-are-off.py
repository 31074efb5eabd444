"""`import --mend-statistics` works at any time, so also after deletion vectors were turned off."""

from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    command = ["import", "t", "--store", r.store, "--from-delta", r.delta([1, 2, 3, 4, 5])]
    r.must(*command)
    r.start()
    r.must("alter", "t", "--deletion-vectors")
    r.must("delete", "t", "--where", "id = 2")
    if not CONTROL:
        r.must("alter", "t", "--no-deletion-vectors")
    status = r.cli(*command, "--mend-statistics").returncode
    got = r.rows("SELECT id FROM t ORDER BY id")
    return status != 0 or got != ["1", "3", "4", "5"], f"mending exits with {status}, and the table holds {got}"


main(test)
