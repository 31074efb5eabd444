"""Vacuum deletes a new file under a dead file's name within seconds, if another path was removed after it was stored.

The control leaves the other removal out.
"""

import time
from pathlib import Path

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove


def test(cluster: Cluster) -> str | None:
    node = cluster.start("a")
    node.call("PUT", "t", {"schema": SCHEMA, "retention": "PT3S"}).must()
    folder = Path(node.call("GET", "t").must().json["location"])
    for name in "ab":
        (folder / name).write_text("old")
    node.call("POST", "t/commits", [add("a"), add("b")]).must()
    node.call("POST", "t/commits", [remove("a")]).must()
    time.sleep(5)
    (folder / "a").unlink()
    (folder / "a").write_text("new")
    time.sleep(1)
    node.call("POST", "t/commits", [] if CONTROL else [remove("b")]).must()
    time.sleep(6)

    print("vacuum:", node.call("POST", "t/vacuum").must())
    print("commit:", node.call("POST", "t/commits", [add("a")]))
    return None if (folder / "a").exists() else "vacuum deleted a 7 s old file, stored 5 s after its path's removal"


if __name__ == "__main__":
    main(test)
