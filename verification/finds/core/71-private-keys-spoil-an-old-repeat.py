"""A commit of format 2 with a private field `keys` is called unwritten when it is repeated after the upgrade.

The control gives the field another name.
"""

import os
from unittest.mock import patch

from corerig import CONTROL, SCHEMA, Cluster, add, main


def test(cluster: Cluster) -> str | None:
    actions = [add("a", **{"notes" if CONTROL else "keys": {"x": [1, 2]}})]
    with patch.dict(os.environ, LEDGERLINE=os.environ["LEDGERLINE_FORMAT_2"]):
        old = cluster.start("old")
    old.call("PUT", "t", {"schema": SCHEMA}).must()
    first = old.call("POST", "t/commits", actions, key="job").must()
    old.kill()
    repeat = cluster.start("new").call("POST", "t/commits", actions, key="job")
    return None if repeat.json == first.json else f"the first copy got {first}, and the same bytes now get {repeat}"


if __name__ == "__main__":
    main(test)
