"""The repeat of `recover --version N --replace` from a snapshot must not drop later commits, also after the upgrade."""

import os
import shutil

from rig import CONTROL, NEW, Rig, main, stop


def test(r: Rig) -> tuple[bool, str]:
    exe = NEW if CONTROL else os.environ["LEDGERLINE_FORMAT_3"]
    old = r.start(exe)
    r.must("append", "t", r.file("rows.csv", "id\n1\n"), exe=exe)
    r.must("append", "t", r.file("rows.csv", "id\n2\n"), exe=exe)
    shutil.copytree(r.dir / "store" / "t", r.dir / "snapshot" / "t")
    recover = "recover", "t", "--from", r.dir / "snapshot", "--version", 1, "--replace"
    r.must(*recover, exe=exe)
    r.must("append", "t", r.file("rows.csv", "id\n3\n"), exe=exe)
    stop(old)
    r.start()
    status = r.cli(*recover).returncode
    rows = r.rows("SELECT id FROM t ORDER BY id")
    assert rows is not None
    return rows != ["1", "3"], f"the repeat exits with {status}, and t holds {rows}"


main(test)
