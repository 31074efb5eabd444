"""Requests that read many different slots of megabytes at once overflow the heap.

Each restore's slot holds the epochs of 10,000 apps with names of 250 characters.
The control alters in place of restoring.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, SCHEMA, Cluster, Reply, add, main, until

APPS = 10_000
RESTORES = 24


def test(cluster: Cluster) -> str | None:
    node = cluster.start("a", LEDGERLINE_MEMORY="256MiB")
    node.call("PUT", "t", {"schema": SCHEMA}).must()

    def batch(app: int, epoch: int = 1) -> None:
        name, options = f"{app}-{epoch}", dict(app=f"{app}-".ljust(250, "a"), epoch=epoch, fingerprint="f" * 32)
        assert until(lambda: node.call("POST", "t/commits", [add(name)], key=name, **options).code == "ok", 120)

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(batch, range(APPS)))
    for i in range(RESTORES):
        batch(0, 2 + i)
        if CONTROL:
            node.call("PATCH", "t", {"properties": {"a": str(i)}}, key=f"alter{i}").must()
        else:
            node.call("POST", "t/restore", {"version": APPS + 2 * i}, key=f"restore{i}").must()
    node.call("POST", "t/checkpoints").must()

    def ask(i: int) -> Reply:
        version = APPS + 2 + 2 * (i // 4 % RESTORES)
        if i % 4 == 0:
            return node.call(
                "POST", "t/commits", [add(f"w{i}")], key=f"w{i}", readVersion=version - 1, where="x IN (NULL)"
            )
        reads = [
            f"commits/{version}",
            f"history?before={version + 1}&limit=1",
            f"changes?from={version - 1}&to={version}",
        ]
        return node.call("GET", "t/" + reads[i % 4 - 1])

    for first in range(0, 200, 100):
        with ThreadPoolExecutor(100) as pool:
            print(Counter(reply.code for reply in pool.map(ask, range(first, first + 100))))
        if until(lambda: "OutOfMemoryError" in cluster.log("a"), 2):
            return "the coordinator ended: " + cluster.log("a").splitlines()[-1]
    for i in range(200, 204):
        ask(i).must()
    return None


if __name__ == "__main__":
    main(test)
