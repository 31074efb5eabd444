"""After a damaged data file has been put back, `backup --check` must not keep the damaged copy."""

import os
from pathlib import Path

from rig import CONTROL, Rig, main, stop

OLD = os.environ["LEDGERLINE_FORMAT_2"]
SQL = "SELECT id FROM t ORDER BY id"


def test(r: Rig) -> tuple[bool, str]:
    old = r.start(OLD)
    middle = 0x1122334455667788
    r.must("create", "t", "--schema", "id long", exe=OLD)
    r.must("append", "t", r.file("rows.csv", f"id\n1\n{middle}\n{2**62}\n"), exe=OLD)
    stop(old)
    r.start()
    rows = r.rows(SQL)
    file = Path(r.store, "t", next(iter(r.plan("t"))))
    sound = file.read_bytes()
    if not CONTROL:
        damaged = bytearray(sound)
        damaged[sound.index(middle.to_bytes(8, "little")) + 7] ^= 0x40
        file.write_bytes(damaged)
    r.cli("backup", "t", "--to", r.vault)
    assert r.cli("verify", "t", "--data").returncode == (0 if CONTROL else 1)
    file.write_bytes(sound)
    r.must("verify", "t", "--data")
    if r.cli("backup", "t", "--to", r.vault, "--check").returncode != 0:
        return False, "the check reports that the copy and the file differ"
    r.must("recover", "t", "--from", r.vault, "--replace")
    got = r.rows(SQL)
    return got != rows, f"the sound table held {rows}; its checked backup gives {got}"


main(test)
