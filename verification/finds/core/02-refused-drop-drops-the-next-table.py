#!/usr/bin/env python3
"""C5: a keyed drop gets not_found. A second copy of it then drops the table that was created next."""

from corerig import CONTROL, SCHEMA, Cluster, add, main


def test(c: Cluster) -> str | None:
    a = c.start("a")
    wrong = []
    a.call("PUT", "used", {"schema": SCHEMA}).must()
    a.call("DELETE", "used").must()
    for table, request in {
        "new": ("DELETE", "new", None, "drop"),
        "used": ("DELETE", "used", None, "drop"),
        "moved": ("POST", "moved/rename", {"to": "elsewhere"}, "rename"),
    }.items():
        first = a.call(*request)
        assert first.code == "not_found", first
        a.call("PUT", table, {"schema": SCHEMA}, "create").must()
        a.call("POST", table + "/commits", [add("a")], "commit").must()
        if not CONTROL:
            print(*request[:2], "first got not_found, and its second copy", a.call(*request))
        if a.call("GET", table).code == "not_found":
            wrong.append(table)
        else:
            assert a.paths(table) == ["a"]
    return f"requests that had been refused took the tables {wrong}" if wrong else None


main(test)
