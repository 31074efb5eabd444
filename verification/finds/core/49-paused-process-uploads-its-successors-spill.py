"""A frozen coordinator wakes, and commits its replacement's spill as its own run (see 42). Nothing is copied by hand.

The replacement starts on the same local directory, wiped. The control gives it another.
"""

import contextlib
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, SCHEMA, Cluster, add, main


def batch() -> list[dict]:
    return [add(os.urandom(200).hex()) for _ in range(10_000)]


def has_large_file(folder: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        return any(os.path.getsize(f"{folder}/{name}") > 100_000 for name in os.listdir(folder))
    return False


def test(cluster: Cluster) -> str | None:
    cluster.use_s3()
    # The pause may come too late, when the spill has been sent.
    return next(filter(None, (attempt(cluster, f"t{i}") for i in range(4))), None)


def attempt(cluster: Cluster, table: str) -> str | None:
    cluster.store += "x"  # an empty store
    creator = cluster.start("creator")
    creator.call("PUT", table, {"schema": SCHEMA}).must()
    creator.kill()

    frozen = cluster.start("a")
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(frozen.call, "POST", table + "/commits", batch(), key="first")
        while not has_large_file(f"{cluster.work}/a/ledgerline-files"):
            assert not commit.done(), "the commit did not spill"
        frozen.process.send_signal(signal.SIGSTOP)
        if not CONTROL:
            shutil.rmtree(f"{cluster.work}/a")
        replacement = cluster.start("other" if CONTROL else "a")
        replacement.call("POST", table + "/commits", batch(), key="second").must()
        frozen.process.send_signal(signal.SIGCONT)
    print("commit:", commit.result())

    frozen.kill()
    replacement.kill()
    node = cluster.start("b")
    plan = node.call("GET", table + "/files")
    plan = plan if plan.status == 500 else node.call("GET", table + "/files")
    if plan.code == "corrupt":
        return f"the commit got {commit.result()}, and a new coordinator's plan gets {plan}"
    print("files:", len(node.paths(table)))
    node.kill()
    return None


if __name__ == "__main__":
    main(test)
