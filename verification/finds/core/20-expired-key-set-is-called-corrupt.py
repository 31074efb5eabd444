#!/usr/bin/env python3
"""K4, C18: a key set that cleanup has taken is used again. The client is told to replace a sound table."""

import glob
import itertools
import time

from corerig import CONTROL, SCHEMA, Cluster, add, main
from warp import Warp


def test(c: Cluster) -> str | None:
    clock, a, numbers = Warp(c), c.start("a"), itertools.count()
    a.call("PUT", "t", {"schema": SCHEMA, "keyColumns": ["x"], "checkpointInterval": 2, "retention": "PT30M"}).must()

    def commit() -> int:
        n = next(numbers)
        return a.call("POST", "t/commits", [add(f"f{n}", keys={"x": [n]})], f"k{n}").must().json["version"]

    commit()
    made = a.call("POST", "t/key-sets", "\n".join(map(str, range(100_000))).encode(), column="x").must().json
    assert a.paths("t", where=made["where"]) == ["f0"]
    for _ in range(60):
        if not glob.glob(f"{c.store}/t/_ledgerline/**/{made['id']}*", recursive=True):
            break
        commit(), commit()
        clock.skip(1200)
        time.sleep(1.5)
    else:
        raise AssertionError("cleanup never took the set")
    if CONTROL:  # A coordinator that has not used the set.
        a.kill()
        a = c.start("b")
    version = commit()
    replies = {
        "plan": a.call("GET", "t/files", where=made["where"]),
        "merge": a.call("POST", "t/merges", {"where": made["where"], "tasks": 1}, "m"),
        "commit": a.call("POST", "t/commits", [add("g")], "g", readVersion=version, where=made["where"]),
    }
    for what, reply in replies.items():
        print(what, reply)
    print(*[line for line in c.log("a").splitlines() if " INFO " not in line], sep="\n")
    assert not a.call("POST", "t/verify").must().json["problems"]
    wrong = [what for what, reply in replies.items() if reply.status == 500]
    return f"verify finds the table sound, but {wrong} got corrupt for an expired key set" if wrong else None


main(test)
