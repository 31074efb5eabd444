"""Vacuum's own note of a day ago makes it delete a file that was stored a moment ago, and refuse the path for good.

The control leaves out yesterday's file, for which vacuum wrote the note.
"""

import time
from pathlib import Path

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove
from warp import Warp

PATH = "daily.parquet"


def test(cluster: Cluster) -> str | None:
    warp = Warp(cluster)
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA, "retention": "PT1H"}).must()
    file = Path(cluster.store, "t", PATH)

    def wait(hours: int) -> None:
        warp.skip(hours * 3600)
        time.sleep(3)

    def vacuum() -> None:
        print("vacuum:", node.call("POST", "t/vacuum").must().lines)

    file.write_bytes(b"first")
    node.call("POST", "t/commits", [add(PATH)], key="add-1").must()
    node.call("POST", "t/commits", [remove(PATH)], key="remove-1").must()
    wait(2)
    if not CONTROL:
        file.write_bytes(b"yesterday's job stored this, and died")
        vacuum()
        assert file.exists()
    wait(25)
    file.write_bytes(b"today's")
    vacuum()
    commit = node.call("POST", "t/commits", [add(PATH)], key="add-2")
    print("commit:", commit)
    return None if file.exists() else f"vacuum deleted a file that was a moment old, and its commit got {commit}"


if __name__ == "__main__":
    main(test)
