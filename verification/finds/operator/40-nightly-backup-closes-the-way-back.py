"""A backup from before the upgrade must lead back to the old release, also after the next nightly backup."""

import os

from rig import CONTROL, Rig, main, stop

OLD = os.environ["LEDGERLINE_FORMAT_3"]


def test(r: Rig) -> tuple[bool, str]:
    coordinator = r.start(OLD)
    r.must("append", "t", r.file("a.csv", "id,v\n1,a\n2,b\n"), exe=OLD)
    r.must("backup", "t", "--to", r.vault, exe=OLD)
    stop(coordinator)
    coordinator = r.start()
    r.must("append", "t", r.file("b.csv", "id,v\n3,c\n"))
    if not CONTROL:
        r.must("backup", "t", "--to", r.vault)
    stop(coordinator)
    r.store += "-back"
    r.start(OLD)
    done = r.cli("recover", "t", "--from", r.vault, "--version", 1, exe=OLD)
    got = r.rows("SELECT id FROM t ORDER BY id", exe=OLD)
    return got != ["1", "2"], f"the old release's recovery of its own backup exits with {done.returncode}: {got}"


main(test)
