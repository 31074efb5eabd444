#!/usr/bin/env python3
"""I1, R3, F10: one bit flips in the spill of an index build. The stored index then gives a wrong plan for good."""

import glob
import os
import random
import re
import threading
import time

from corerig import CONTROL, SCHEMA, Cluster, add, main, until

FILES, VALUE = 600_000, 0x0123456789ABCDEF


def flip_one_bit(folder: str, done: threading.Event, flipped: list[str]) -> None:
    """In one file's bound, wherever a spill holds it."""
    while not done.wait(0.002):
        for name in glob.glob(folder + "/*"):
            try:
                with open(name, "r+b", buffering=0) as f:
                    data = f.readall()
                    if (at := data.find(VALUE.to_bytes(8, "little"))) >= 0:
                        os.pwrite(f.fileno(), bytes([data[at + 7] ^ (0 if CONTROL else 2)]), at + 7)
                        flipped.append(os.path.basename(name))
                        return
            except FileNotFoundError:
                pass


def test(c: Cluster) -> str | None:
    a = c.start("a", "--memory", "256MiB")
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    dice = random.Random(1)
    values = {f"{dice.getrandbits(128):032x}": dice.getrandbits(60) for _ in range(FILES)} | {"00-wanted": VALUE}
    actions = [add(p, stats={"numRecords": 1, "minValues": {"x": x}, "maxValues": {"x": x}}) for p, x in values.items()]
    a.call("POST", "t/commits", actions).must()
    where = f"x = {VALUE}"
    assert a.paths("t", where=where) == ["00-wanted"]

    done, flipped = threading.Event(), []
    threading.Thread(target=flip_one_bit, args=(f"{c.work}/a/ledgerline-files", done, flipped), daemon=True).start()
    a.call("PATCH", "t", {"indexColumns": ["x"]}).must()
    heads = f"{c.store}/**/*.index-*"
    assert until(lambda: any(not re.search(r"-\d+$", n) for n in glob.glob(heads, recursive=True)), 40), "no index"
    done.set()
    assert flipped, "no spill held the bound"
    print("touched", flipped)
    a.kill()

    b = c.start("b")
    for _ in range(10):
        if (plan := b.paths("t", where=where)) != ["00-wanted"]:
            print("verify:", b.call("POST", "t/verify"))
            return f"a coordinator with a new local directory plans {plan} for {where}, and not ['00-wanted']"
        time.sleep(0.5)
    return None


main(test)
