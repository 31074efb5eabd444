"""An import by the earlier release's command, after the coordinators' upgrade, must be served or refused."""

import os
import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main, stop

OLD = os.environ["LEDGERLINE_FORMAT_2"]


def test(r: Rig) -> tuple[bool, str]:
    delta = r.delta([1, 2])
    old = r.start(OLD)
    r.must("create", "other", "--schema", "id long", exe=OLD)
    stop(old)
    r.start()
    r.get("other")
    for _ in range(100):
        if not Path(r.store, "_catalog", "_migrated").exists():
            time.sleep(0.1)
    done = r.cli("import", "t", "--store", r.store, "--from-delta", delta, exe=NEW if CONTROL else OLD)
    if done.returncode != 0:
        return False, "the import was refused"
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2"], f"the import confirmed version 1, and a query gives {got}"


main(test)
