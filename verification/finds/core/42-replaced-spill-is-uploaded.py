"""On S3, a commit is acknowledged with another file's bytes if an old local directory comes back while it is written.

The coordinator is paused amid a large commit, and the copy that was taken of its directory before its last restart is
put in that directory's place. The control only pauses it. Spills' names now differ between processes, so the old
files are also given the names of the new process's, by their numbers.
"""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, SCHEMA, Cluster, add, main


def batch() -> list[dict]:
    return [add(os.urandom(200).hex()) for _ in range(10_000)]


def test(cluster: Cluster) -> str | None:
    cluster.use_s3()
    files, old = f"{cluster.work}/a/ledgerline-files", f"{cluster.work}/old"
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA}).must()
    for i in range(6):
        node.call("POST", "t/commits", batch(), key=f"before-{i}").must()
    node.kill()
    shutil.copytree(files, old)

    node, swapped = cluster.start("a", port=node.port), False
    for i in range(6):
        wanted = by_number(old).keys() - by_number(files).keys()
        with ThreadPoolExecutor() as pool:
            commit = pool.submit(node.call, "POST", "t/commits", batch(), key=f"after-{i}")
            while not commit.done() and not swapped:
                present = by_number(files)
                if swapped := any(is_large(f"{files}/{present[number]}") for number in wanted & present.keys()):
                    node.process.send_signal(signal.SIGSTOP)
                    if not CONTROL:
                        shutil.rmtree(files)
                        shutil.copytree(old, files)
                        for number, name in by_number(old).items():
                            shutil.copy(f"{old}/{name}", f"{files}/{present.get(number, name)}")
                    node.process.send_signal(signal.SIGCONT)
        print("commit:", commit.result())
        if swapped:
            break
    assert swapped, "no spill had an old one's number"

    node.kill()
    node = cluster.start("b")
    plan = node.call("GET", "t/files")
    plan = plan if plan.status == 500 else node.call("GET", "t/files")
    if plan.code == "corrupt":
        return f"the commit got {commit.result()}, and a new coordinator's plan gets {plan}"
    print("files:", len(node.paths("t")))
    return None


def by_number(folder: str) -> dict[str, str]:
    return {name.split("-")[-1]: name for name in os.listdir(folder)}


def is_large(path: str) -> bool:
    try:
        return os.path.getsize(path) > 100_000
    except FileNotFoundError:
        return False


if __name__ == "__main__":
    main(test)
