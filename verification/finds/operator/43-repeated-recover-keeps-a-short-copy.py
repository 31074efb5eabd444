"""A recovery that succeeds must hold its source's files, also if an earlier attempt's copy has another size."""

import os
from pathlib import Path

from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    for number in 1, 2:
        r.must("append", "t", r.file("a.csv", f"id,v\n{number},a\n"))
    r.must("backup", "t", "--to", r.vault)
    last = max(Path(r.vault).rglob("*.parquet"))
    aside = last.rename(r.dir / "aside")
    recover = "recover", "t", "--from", r.vault, "--replace"
    assert r.cli(*recover).returncode == 1
    aside.rename(last)
    (left,) = Path(r.store).glob("t~*/*.parquet")
    if not CONTROL:
        os.truncate(left, 100)
    r.must(*recover)
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2"], f"recover has replaced a sound table, which now gives {got}"


main(test)
