"""A copy takes a folder's place while no coordinator runs, and the commit of a file that it lacks is confirmed.

The control stores the file before the copy is made.
"""

import shutil
import time
from pathlib import Path

from corerig import CONTROL, SCHEMA, Cluster, add, main


def test(cluster: Cluster) -> str | None:
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA}).must()
    folder, copy = Path(cluster.store, "t"), Path(cluster.work, "copy")
    (folder / "old").write_text("1")
    node.call("POST", "t/commits", [add("old")]).must()
    time.sleep(5)
    node.kill()
    shutil.copytree(folder, copy)
    (copy if CONTROL else folder).joinpath("new").write_text("1")
    shutil.rmtree(folder)
    copy.rename(folder)
    reply = cluster.start("a").call("POST", "t/commits", [add("new")])
    return None if reply.code == ("ok" if CONTROL else "conflict") else f"the commit got {reply}"


if __name__ == "__main__":
    main(test)
