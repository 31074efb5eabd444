#!/usr/bin/env python3
"""B4, K3, K4: a bit flips in a checkpoint's run of keys. It is dropped unread, and a repeat lands again."""

import glob
import time

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove


def test(c: Cluster) -> str | None:
    a = c.start("a")
    a.call("PUT", "t", {"schema": SCHEMA, "keyRetention": "PT15S"}).must()
    a.call("POST", "t/commits", [add("a")], "batch-1").must()
    a.call("POST", "t/commits", [remove("a")], "delete-1").must()
    a.call("POST", "t/checkpoints").must()
    a.kill()
    runs = glob.glob(f"{c.store}/t/_ledgerline/*/runs/*/*.0")
    assert len(runs) == 2, runs  # One of removals, and a longer one of keys.
    with open(max(runs, key=lambda name: len(open(name, "rb").read())), "r+b") as run:
        data = bytearray(run.read())
        data[len(data) // 2] ^= 0 if CONTROL else 1
        run.seek(0)
        run.write(data)
    a = c.start("b")
    for n in range(40):  # The keys expire, and then upkeep runs.
        a.call("GET", "t").must() if n < 25 else a.call("POST", "t/checkpoints").must()
        time.sleep(1)
    print(*[line for line in c.log("b").splitlines() if "WARN" in line], sep="\n")
    reply = a.call("POST", "t/commits", [add("a")], "batch-1")
    if reply.code == "corrupt" or reply.must().json["version"] == 1:
        return None
    return f"the repeat of version 1 got {reply}, and the removed file is back: {a.paths('t')}"


main(test)
