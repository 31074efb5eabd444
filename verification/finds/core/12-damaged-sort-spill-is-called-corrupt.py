#!/usr/bin/env python3
"""F10, C18: a bit flips in a commit's sort spill. The client is told that the store is damaged."""

import threading
import uuid

from corerig import SCHEMA, Cluster, add, flip_one_bit, main


def test(c: Cluster) -> str | None:
    a = c.start("a", "--memory", "256MiB")
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    actions = [add(f"{uuid.uuid4()}.parquet") for _ in range(500_000)]
    done, flipped = threading.Event(), []
    threading.Thread(target=flip_one_bit, args=(f"{c.work}/a/ledgerline-files", done, flipped), daemon=True).start()
    reply = a.call("POST", "t/commits", actions, "large")
    done.set()
    assert flipped, "no local file was seen"
    a.call("POST", "t/commits", actions, "large").must()
    assert not a.call("POST", "t/verify").must().json["problems"]
    return f"the store is sound, but the commit got {reply}" if reply.code == "corrupt" else None


main(test)
