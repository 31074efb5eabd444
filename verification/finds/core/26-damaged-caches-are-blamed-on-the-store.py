#!/usr/bin/env python3
"""F10, F12: the coordinators' local disks are overwritten. A sound stored object is called damaged."""

import contextlib
import os
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, Cluster, add, main

COLUMNS = [f"c{n}" for n in range(12)]
NAMES = "a" if "--alone" in sys.argv else "ab"


def overwrite(folder: str) -> None:
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError), open(f"{parent}/{name}", "r+b") as f:
                f.write(b"U" * min(8 << 20, os.path.getsize(f.name)))


def test(c: Cluster) -> str | None:
    c.use_s3().rule = lambda request: time.sleep(0.1 if "/runs/" in request.path else 0)
    nodes = [c.start(name, "--memory", "256MiB") for name in NAMES]
    schema = [{"name": name, "type": "long"} for name in COLUMNS]
    nodes[0].call("PUT", "t", {"schema": schema, "checkpointInterval": 2}).must()
    deadline, n = time.monotonic() + 70, 0
    while time.monotonic() < deadline:
        n += 1
        stats = {"minValues": dict.fromkeys(COLUMNS, n), "maxValues": dict.fromkeys(COLUMNS, n)}
        files = [add(str(uuid.uuid4()), stats=stats) for _ in range(15_000 if n % 3 == 0 else 5)]
        nodes[0].call("POST", "t/commits", files, f"k{n}")
        time.sleep(0.7)
        for name in "" if CONTROL else NAMES:
            overwrite(f"{c.work}/{name}")
        with ThreadPoolExecutor(12) as pool:
            replies = pool.map(
                lambda i: nodes[i % len(nodes)].call(
                    "GET",
                    "t/files",
                    statsColumns=COLUMNS[i],
                    where=f"c{i} > {n - 4}",  # noqa: B023
                ),
                range(12),
            )
        for reply in replies:
            if reply.code == "corrupt":
                for node in nodes:
                    node.kill()
                assert not c.start("fresh").call("POST", "t/verify").must().json["problems"]
                return f"verify finds the store sound, but in round {n} a plan got {reply}"
    blamed = [line for name in NAMES for line in c.log(name).splitlines() if "Rebuilding" in line]
    return f"the store is sound, but in {n} rounds it was blamed {len(blamed)} times: {blamed[0]}" if blamed else None


main(test)
