#!/usr/bin/env python3
"""C21: a rename and a drop take effect although they state a position that the log lacks."""

import shutil

from corerig import CONTROL, SCHEMA, Cluster, add, main


def test(c: Cluster) -> str | None:
    a = c.start("a")
    for table in "tu":
        a.call("PUT", table, {"schema": SCHEMA}).must()
    a.kill()
    original, c.store = c.store, shutil.copytree(c.store, c.store + "-copy")
    copy = c.start("copy")
    c.store = original
    a = c.start("a", port=a.port)

    wrong = []
    for table, request in {"t": ("DELETE", "t", None), "u": ("POST", "u/rename", {"to": "v"})}.items():
        for n in range(5):
            seen = copy.call("POST", table + "/commits", [add(str(n))]).must().headers
        headers = {name: seen[name] for name in ("Ledgerline-Position", "Ledgerline-Table-Id")}
        request = ("POST", table + "/commits", [add("x")]) if CONTROL else request
        reply = a.call(*request, "key", headers)
        print(*request[:2], "at the original, with the copy's position:", reply)
        if reply.code == "ok":
            wrong.append(" ".join(request[:2]))
        else:
            assert reply.json["position"] == "unknown"
    return f"{wrong} took effect" if wrong else None


main(test)
