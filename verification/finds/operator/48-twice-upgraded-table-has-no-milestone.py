"""A table that has gone through each release in turn must notice that its last commit is lost."""

import os
import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main, stop


def test(r: Rig) -> tuple[bool, str]:
    old = r.start(os.environ["LEDGERLINE_FORMAT_2"])
    r.http("PUT", "t", {"schema": [{"name": "id", "type": "long"}]})
    for path in "abc":
        assert r.commit("t", [path])[0] == 200
    old.kill()
    old.wait()
    last_slot = max(Path(r.store, "t").glob("_ledgerline/**/log/*/0*"), key=lambda slot: slot.name)
    for release in [NEW] if CONTROL else [os.environ["LEDGERLINE_FORMAT_3"], NEW]:
        coordinator = r.start(release)
        assert len(r.plan("t")) == 3
        r.must("verify", "t", exe=release)
        time.sleep(20)
        assert Path(r.store, "_catalog", "_migrated").exists()
        stop(coordinator)
    print("milestones:", [file.name for file in Path(r.store).glob("_catalog/t/0-reached*/*")])
    last_slot.unlink()
    r.start()
    plan = r.plan("t")
    r.cli("verify", "t")
    r.commit("t", ["d"])
    return isinstance(plan, dict) and len(plan) < 3, f"after the loss, the plan is {plan}"


main(test)
