"""A merge that opens again (see 40) commits its stored run twice, and cleanup then deletes that live run.

The periods are the defaults. The control writes the merge's condition as a list.
"""

import os
import time

from corerig import CONTROL, SCHEMA, Cluster, add, main
from warp import Warp


def file(path: str, x: int) -> dict:
    return add(path, stats={"numRecords": 1, "minValues": {"x": x}, "maxValues": {"x": x}})


def test(cluster: Cluster) -> str | None:
    warp = Warp(cluster)
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA, "checkpointInterval": 5}).must()

    def append(name: str) -> None:
        for i in range(12):
            node.call("POST", "t/commits", [file(f"{name}-{i}", 100)], key=f"{name}-{i}").must()

    def wait(days: int) -> None:
        for _ in range(days):
            warp.skip(24 * 3600)
            node.call("GET", "t")
            time.sleep(3)

    append("a")
    keys = node.call("POST", "t/key-sets", b"1\n", column="x").must().json
    opening = {"where": "x IN (1)" if CONTROL else keys["where"], "tasks": 1}
    merge = "t/merges/" + node.call("POST", "t/merges", opening, key="open").must().json["id"]
    node.call("PUT", merge + "/tasks/0/result", [file(os.urandom(16).hex(), 9) for _ in range(20_000)]).must()
    print("commit:", node.call("POST", merge + "/commit").must())
    node.call("POST", "t/checkpoints", full="true").must()  # releases the run, as any compaction would
    append("b")
    wait(3)
    node.call("POST", "t/merges", opening, key="open")
    print("repeated commit:", node.call("POST", merge + "/commit"))
    append("c")
    wait(5)
    time.sleep(5)

    node.kill()
    node = cluster.start("b")
    if (plan := node.call("GET", "t/files")).code == "corrupt":
        return f"nothing was damaged, but a plan of the newest version gets {plan}"
    assert len(node.paths("t")) == 20_036
    return None


if __name__ == "__main__":
    main(test)
