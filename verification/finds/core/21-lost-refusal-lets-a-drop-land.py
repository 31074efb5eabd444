#!/usr/bin/env python3
"""K4, C5, C19: the store loses the one object that records a drop's refusal. A late copy drops the next table."""

import glob
import os

from corerig import CONTROL, SCHEMA, Cluster, add, main


def test(c: Cluster) -> str | None:
    a = c.start("a")
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    a.call("DELETE", "t").must()
    before = set(glob.glob(f"{c.store}/_catalog/t/keys/*"))
    assert a.call("DELETE", "t", None, "drop-if-exists").code == "not_found"
    record = min(set(glob.glob(f"{c.store}/_catalog/t/keys/*")) - before)
    a.call("PUT", "t", {"schema": SCHEMA}, "create").must()
    a.call("POST", "t/commits", [add("a")], "1").must()
    if not CONTROL:
        os.unlink(record)
    reply = a.call("DELETE", "t", None, "drop-if-exists")
    return (
        f"the copy of a refused drop got {reply}, and took the next table" if a.call("GET", "t").status == 404 else None
    )


main(test)
