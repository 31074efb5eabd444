#!/usr/bin/env python3
"""K4, M1: the store loses a task's confirmed result. Nothing says so, and a second result counts in its place."""

import glob
import os

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove


def test(c: Cluster) -> str | None:
    a = c.start("a")
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    a.call("POST", "t/commits", [add("old")], "1").must()
    merge = "t/merges/" + a.call("POST", "t/merges", {"tasks": 1}, "m").must().json["id"]
    a.call("PUT", merge + "/tasks/0/result", [remove("old"), add("first")]).must()
    assert not a.call("GET", merge).must().json.get("missingTasks")
    if not CONTROL:
        os.unlink(glob.glob(f"{c.store}/t/_ledgerline/**/*.result-0", recursive=True)[0])
    a.call("PUT", merge + "/tasks/0/result", [remove("old"), add("second")])
    if a.call("POST", merge + "/commit").code == "corrupt" or a.paths("t") == ["first"]:
        return None
    return f"the merge committed {a.paths('t')}, not its first result"


main(test)
