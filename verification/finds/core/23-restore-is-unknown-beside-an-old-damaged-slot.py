#!/usr/bin/env python3
"""C3: one old slot is damaged. Every repeat of a landed restore gets outcome_unknown."""

import glob

from corerig import CONTROL, SCHEMA, Cluster, add, main


def test(c: Cluster) -> str | None:
    a = c.start("a")
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    for n in range(1, 9):
        a.call("POST", "t/commits", [add(f"f{n}")], f"k{n}").must()
    first = a.call("POST", "t/restore", {"version": 7}, "restore").must()
    a.call("POST", "t/checkpoints").must()
    a.kill()
    with open(glob.glob(f"{c.store}/t/_ledgerline/*/log/*/000000000001")[0], "r+b") as slot:
        data = bytearray(slot.read())
        data[len(data) // 2] ^= 0 if CONTROL else 1
        slot.seek(0)
        slot.write(data)
    a = c.start("b")
    assert a.call("POST", "t/commits", [add("f8")], "k8").must().json["version"] == 8
    replies = [a.call("POST", "t/restore", {"version": 7}, "restore") for _ in range(3)]
    return None if replies[-1].json == first.json else f"every repeat of the restore gets {replies[-1]}"


main(test)
