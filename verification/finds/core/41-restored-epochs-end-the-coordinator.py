"""Commits with a `readVersion` from before a restore each decode the restore's epochs, and overflow the heap.

All is within the documented limits: 10,000 apps with names of 250 characters. The control alters in place of restoring.
"""

from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, SCHEMA, Cluster, Reply, add, main, until

APPS = 10_000


def test(cluster: Cluster) -> str | None:
    node = cluster.start("a", LEDGERLINE_MEMORY="256MiB")
    node.call("PUT", "t", {"schema": SCHEMA}).must()

    def batch(app: int, epoch: int = 1) -> None:
        name, options = f"{app}-{epoch}", dict(app=f"{app}-".ljust(250, "a"), epoch=epoch, fingerprint="f" * 32)
        assert until(lambda: node.call("POST", "t/commits", [add(name)], key=name, **options).code == "ok", 120)

    with ThreadPoolExecutor(64) as pool:
        list(pool.map(batch, range(APPS)))
    batch(0, 2)
    if CONTROL:
        node.call("PATCH", "t", {"properties": {"a": "b"}}, key="alter").must()
    else:
        node.call("POST", "t/restore", {"version": APPS}, key="restore").must()
    node.call("POST", "t/checkpoints").must()

    def write(i: int) -> Reply:
        return node.call("POST", "t/commits", [add(f"w{i}")], key=f"w{i}", readVersion=APPS + 1, where="x IN (NULL)")

    for first in range(0, 300, 100):
        with ThreadPoolExecutor(100) as pool:
            print({reply.code for reply in pool.map(write, range(first, first + 100))})
        if until(lambda: "OutOfMemoryError" in cluster.log("a"), 2):
            return "the coordinator ended: " + cluster.log("a").splitlines()[-1]
    node.call("GET", "t").must()
    return None


if __name__ == "__main__":
    main(test)
