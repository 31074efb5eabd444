"""A path whose file an earlier release has vacuumed must not be added without a file after the upgrade."""

import os
import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main, stop


def test(r: Rig) -> tuple[bool, str]:
    exe = NEW if CONTROL else os.environ["LEDGERLINE_OLD"]
    old = r.start(exe)
    r.must("create", "t", "--schema", "id long", "--retention", "1s", exe=exe)
    r.must("append", "t", r.file("rows.csv", "id\n1\n"), exe=exe)
    [entry] = r.plan("t").values()
    r.must("append", "t", r.file("rows.csv", "id\n2\n"), exe=exe)
    assert r.commit("t", removes=[entry["path"]])[0] == 200
    time.sleep(4)
    r.must("vacuum", "t", exe=exe)
    assert not Path(r.store, "t", entry["path"]).exists()
    stop(old)
    r.start()
    status, _ = r.commit("t", [entry])
    return status == 200, f"the add gets {status}, and a query then gives {r.rows('SELECT id FROM t')}"


main(test)
