"""`verify` must not call a log sound if damage to keys that a worker filled in breaks a tagged version."""

import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main, stop

ROWS = 100_000


def test(r: Rig) -> tuple[bool, str]:
    coordinator = r.start()
    r.must("create", "t", "--schema", "id long")
    r.must("append", "t", r.file("rows.csv", "id\n" + "".join(f"{i}\n" for i in range(ROWS))))
    r.must("alter", "t", "--key-columns", "id")
    worker = r.spawn(NEW, "worker")
    deadline = time.monotonic() + 90
    while r.get("t/keys")["filesWithoutKeys"]:
        assert time.monotonic() < deadline, "the keys were not filled in"
        time.sleep(0.5)
    stop(worker)
    filled = list(Path(r.store).glob("t/_ledgerline/*/runs/*/*.keys*"))
    assert filled, "no stored key index was found"
    r.must("append", "t", r.file("more.csv", f"id\n{ROWS}\n"))
    r.must("tag", "t", "audit")
    if not CONTROL:
        r.must("checkpoint", "t", "--full")
    stop(coordinator)
    for index in filled:
        content = bytearray(index.read_bytes())
        content[::64] = bytes(byte ^ 1 for byte in content[::64])
        index.write_bytes(content)
    r.start()
    status = r.cli("verify", "t", "--data").returncode
    plan = r.cli("files", "t", "--tag", "audit", "--where", "id = 4").returncode
    return status == 0 and plan != 0, f"verify exits with {status}, and a plan of the tagged version with {plan}"


main(test)
