#!/usr/bin/env python3
"""B3, F10: one flipped bit in --local-dir, during a large commit to S3, is uploaded and acknowledged."""

import threading
import uuid

from corerig import SCHEMA, Cluster, add, flip_one_bit, main


def test(c: Cluster) -> str | None:
    c.use_s3()
    a = c.start("a")
    tables = {}
    for table in ("t1", "t2", "t3"):
        a.call("PUT", table, {"schema": SCHEMA}).must()
        a.call("POST", table + "/commits", [add("first")], "first").must()
        done, flipped = threading.Event(), []
        thread = threading.Thread(target=flip_one_bit, args=(f"{c.work}/a/ledgerline-files", done, flipped))
        actions = [add(f"{uuid.uuid4()}.parquet") for _ in range(30_000)]
        thread.start()
        reply = a.call("POST", table + "/commits", actions, "large")
        done.set()
        thread.join()
        print(table, "touched", flipped, "commit:", reply)
        assert flipped, "no local file was seen"
        if reply.code != "ok":
            a.call("POST", table + "/commits", actions, "large").must()
        tables[table] = sorted(["first", *(action["add"]["path"] for action in actions)])
    a.kill()
    b = c.start("b")
    lost = []
    for table, paths in tables.items():
        plan = b.call("GET", table + "/files")
        if plan.code != "ok" or "end" not in plan.lines[-1] or b.paths(table) != paths:
            print(table, "plan, with a new local directory:", b.call("GET", table + "/files"))
            print(table, "restore to version 1:", b.call("POST", table + "/restore", {"version": 1}))
            lost.append(table)
    return f"the acknowledged commit cannot be read in {lost}" if lost else None


main(test)
