"""A spill that the local disk cuts short is reported as damage to the store. The control leaves it whole."""

import os
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, SCHEMA, Cluster, add, main, until


def test(cluster: Cluster) -> str | None:
    node = cluster.start("a", LEDGERLINE_MEMORY="256MiB")
    node.call("PUT", "t", {"schema": SCHEMA}).must()
    folder = f"{cluster.work}/a/ledgerline-files"
    actions = [add(os.urandom(100).hex()) for _ in range(300_000)]
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(node.call, "POST", "t/commits", actions, key="large")
        assert until(lambda: len(os.listdir(folder)) >= 4, 60), "the commit did not spill"
        finished = sorted((f"{folder}/{name}" for name in os.listdir(folder)), key=os.path.getmtime)[:2]
        spill = max(finished, key=os.path.getsize)
        os.truncate(spill, os.path.getsize(spill) // (1 if CONTROL else 2))
    reply = commit.result()
    print("commit:", reply)
    assert not node.call("POST", "t/verify").must().json["problems"]
    return f"the store is sound, but the commit got {reply}" if reply.code == "corrupt" else None


if __name__ == "__main__":
    main(test)
