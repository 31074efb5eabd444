"""A removed log must give corrupt, also if the table had been damaged at the upgrade, and mended since."""

import os
import shutil
import time
from pathlib import Path

from rig import CONTROL, Rig, main, stop


def test(r: Rig) -> tuple[bool, str]:
    old = r.start(os.environ["LEDGERLINE_FORMAT_2"])
    r.http("PUT", "t", {"schema": [{"name": "id", "type": "long"}, {"name": "kg", "type": "long"}]})
    for path in "abc":
        assert r.commit("t", [path])[0] == 200
    stop(old)
    slot = Path(r.store, "t/_ledgerline/log/000000000000/000000000002")
    if not CONTROL:
        slot.rename(r.dir / "slot")
    first = r.start()
    for _ in range(100):
        if not Path(r.store, "_catalog", "_migrated").exists():
            time.sleep(0.1)
    stop(first)
    if not CONTROL:
        (r.dir / "slot").rename(slot)
    second = r.start()
    assert r.commit("t", ["d"])[0] == 200
    r.must("verify", "t")
    stop(second)
    shutil.rmtree(Path(r.store, "t", "_ledgerline"))
    r.start()
    status, _ = r.http("GET", "t")
    appended = r.cli("append", "t", r.file("rows.csv", "id,kg\n1,10\n")).returncode
    return status == 404 or appended == 0, f"without its log the table answers {status}; append exits with {appended}"


main(test)
