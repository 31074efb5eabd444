#!/usr/bin/env python3
"""F2, B4, C4: a client sends an unkeyed commit once. The call between two coordinators lands twice."""

import time

from corerig import CONTROL, SCHEMA, Cluster, Proxy, Reply, Request, add, main, remove


def test(c: Cluster) -> str | None:
    link = Proxy(0)
    a = c.start("a", "--advertise", f"http://127.0.0.1:{link.port}")
    link.target = a.port
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    a.call("PUT", "u", {"schema": SCHEMA, "keyRetention": "PT2S", "checkpointInterval": 2}).must()
    b = c.start("b")
    calls: list[Request] = []
    link.rule = lambda request: calls.append(request) if b"marked-author" in request.body else None

    def forward(table: str, *actions: object) -> tuple[Reply, Request]:
        calls.clear()
        reply = b.call("POST", table + "/commits", list(actions), author="marked-author")
        assert len(calls) == 1, "the commit was not forwarded once"
        return reply, calls[0]

    wrong = []
    reply, call = forward("t", remove("old"), add("refused"))
    assert reply.code == "conflict", reply
    a.call("POST", "t/commits", [add("old")]).must()
    if not CONTROL:
        call.land()
    if b.paths("t") != ["old"]:
        wrong.append(f"a commit that got conflict took effect: {b.paths('t')}")

    reply, call = forward("u", add("once"))
    reply.must()
    a.call("POST", "u/commits", [remove("once")]).must()
    for _ in range(10):
        time.sleep(1)
        a.call("POST", "u/commits", []).must()
    if not CONTROL:
        call.land()
    history = b.call("GET", "u/history").must().json["commits"]
    if len(versions := [one["version"] for one in history if one.get("author") == "marked-author"]) != 1:
        wrong.append(f"one commit became the versions {versions}")
    return "; ".join(wrong) or None


main(test)
