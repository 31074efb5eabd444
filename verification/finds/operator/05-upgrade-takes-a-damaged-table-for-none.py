"""One wrong bit in an old log's first slot must not make the upgrade deny the table, and give its name away."""

import os
from pathlib import Path

from rig import CONTROL, Rig, main, stop

OLD = os.environ["LEDGERLINE_FORMAT_2"]


def test(r: Rig) -> tuple[bool, str]:
    old = r.start(OLD)
    r.must("create", "t", "--schema", "id long, kg long", exe=OLD)
    r.must("append", "t", r.file("a.csv", "id,kg\n1,10\n2,20\n"), exe=OLD)
    r.must("checkpoint", "t", exe=OLD)
    stop(old)
    slot = Path(r.store, "t/_ledgerline/log/000000000000/000000000000")
    content = bytearray(slot.read_bytes())
    # Byte 5 states the format. The control damages the body.
    content[20 if CONTROL else 5] ^= 1
    slot.write_bytes(content)
    r.start()
    status, _ = r.http("GET", "t")
    r.cli("recover", "u", "--from", r.store + "/t")
    r.cli("append", "t", r.file("b.csv", "id,kg\n3,30\n"))
    r.cli("verify", "t")
    got = r.rows("SELECT id FROM t ORDER BY id")
    return status == 404 or got == ["3"], f"the table answers {status}; after an append of 3 to 1 and 2, it holds {got}"


main(test)
