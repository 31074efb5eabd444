"""A write that is remembered for good is called unwritten while a later write has its key.

The control gives the later write another key.
"""

import time

from corerig import CONTROL, SCHEMA, Cluster, add, main
from warp import Warp


def test(cluster: Cluster) -> str | None:
    warp = Warp(cluster)
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA}).must()
    first = node.call("POST", "t/commits", [add("monday")], key="batch-1").must()
    node.call("POST", "t/checkpoints").must()
    for _ in range(3):
        warp.skip(15 * 3600)
        node.call("GET", "t")
        time.sleep(4)
    node.call("POST", "t/commits", [add("wednesday")], key="batch-2" if CONTROL else "batch-1").must()
    repeat = node.call("POST", "t/commits", [add("monday")], key="batch-1")
    print("repeat:", repeat)
    assert repeat.code in ("ok", "bad_request")
    return None if repeat.body == first.body else f"the first copy got {first}, and the same bytes now get {repeat}"


if __name__ == "__main__":
    main(test)
