"""A conflict that is remembered for good refuses another commit, which has its key two days later.

The control gives the later commit another key.
"""

import time

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove
from warp import Warp


def test(cluster: Cluster) -> str | None:
    warp = Warp(cluster)
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA}).must()
    node.call("POST", "t/commits", [add("live")]).must()
    assert node.call("POST", "t/commits", [remove("absent")], key="job").code == "conflict"
    node.call("POST", "t/checkpoints").must()
    for _ in range(3):
        warp.skip(15 * 3600)
        node.call("GET", "t")
        time.sleep(4)
    later = node.call("POST", "t/commits", [remove("live")], key="other" if CONTROL else "job")
    return None if later.code == "ok" else f"the removal of a live file got {later}"


if __name__ == "__main__":
    main(test)
