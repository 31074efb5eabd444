#!/usr/bin/env python3
"""C5, C19: a keyed `DELETE T?version=N` loses a race with a commit. Its repeats get busy for good."""

import threading

from corerig import CONTROL, SCHEMA, Cluster, Request, add, main


def test(c: Cluster) -> str | None:
    store = c.use_s3()
    a = c.start("a")
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    a.call("POST", "t/commits", [add("a")]).must()
    one_at_a_time = threading.Lock()

    def commit() -> None:
        with one_at_a_time:
            a.call("POST", "t/commits", [add("b")], "b").must()

    def commit_during_the_drop(request: Request) -> None:
        if request.method == "PUT" and "/_catalog/t/keys/" in request.path:
            commit()

    if CONTROL:
        commit()
    else:
        store.rule = commit_during_the_drop
    first = a.call("DELETE", "t", None, "drop", version=1)
    store.rule = lambda request: None
    assert first.code == "conflict", first
    repeats = [a.call("DELETE", "t", None, "drop", version=1) for _ in range(3)]
    print("first:", first, *repeats, sep="\n")
    return None if repeats[-1].code == "conflict" else f"repeats of a conflict get {[one.code for one in repeats]}"


main(test)
