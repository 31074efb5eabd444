#!/usr/bin/env python3
"""C19: a keyed rename gets conflict. Once its table has another name, its repeat gets not_found."""

from corerig import CONTROL, SCHEMA, Cluster, main


def test(c: Cluster) -> str | None:
    a = c.start("a")
    for table in "tu":
        a.call("PUT", table, {"schema": SCHEMA}).must()
    assert a.call("POST", "t/rename", {"to": "u"}, "key").code == "conflict"
    if not CONTROL:
        a.call("POST", "t/rename", {"to": "v"}, "another key").must()
    repeat = a.call("POST", "t/rename", {"to": "u"}, "key")
    return None if repeat.code == "conflict" else f"the repeat of a conflict got {repeat}"


main(test)
