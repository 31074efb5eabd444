#!/usr/bin/env python3
"""R1: after one commit at a coordinator with a fast clock, a read as of now lacks all later commits."""

import time
from datetime import UTC, datetime

from corerig import CONTROL, SCHEMA, Cluster, add, main, until


def test(c: Cluster) -> str | None:
    c.use_s3()
    right = c.start("right")
    right.call("PUT", "t", {"schema": SCHEMA}).must()
    right.call("POST", "t/commits", [add("a")]).must()
    right.kill()
    fast = c.start("fast", **c.set_clock_behind(0 if CONTROL else -86_400))
    assert until(lambda: fast.call("POST", "t/commits", [add("b")], "b").code == "ok", 30)
    fast.kill()
    right = c.start("right")
    assert until(lambda: right.call("POST", "t/commits", [add("c")], "c").code == "ok", 30)
    time.sleep(5)
    now = datetime.now(UTC).isoformat()
    print("now:", now, "history:", [commit["time"] for commit in right.call("GET", "t/history").json["commits"]])
    paths = right.paths("t", timestamp=now)
    return None if paths == ["a", "b", "c"] else f"as of five seconds after the last commit, the table has {paths}"


main(test)
