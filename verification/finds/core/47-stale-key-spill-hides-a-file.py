"""Stale blocks in a spill of keys pass their checksums, so the committed file is missing from plans for its own keys.

The local disk gives a spill the bytes that an earlier commit's spill had at the same offset. The control writes the
spill's own bytes back.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from corerig import CONTROL, SCHEMA, Cluster, add, main

KEYS, OFFSET, LENGTH = 3_000_000, 0, 1 << 16


def test(cluster: Cluster) -> str | None:
    node = cluster.start("a", LEDGERLINE_MEMORY="256MiB")
    node.call("PUT", "t", {"schema": SCHEMA, "keyColumns": ["x"]}).must()
    folder, stale = f"{cluster.work}/a/ledgerline-files", b""
    for i, path in enumerate(["first", "second"]):
        actions, before = [add(path, keys={"x": list(range(i * KEYS, (i + 1) * KEYS))})], set(os.listdir(folder))
        with ThreadPoolExecutor() as pool:
            commit = pool.submit(node.call, "POST", "t/commits", actions, key=path)
            while len(spills := set(os.listdir(folder)) - before) < 2:
                assert not commit.done(), "the commit did not spill"
            node.process.send_signal(signal.SIGSTOP)
            oldest = min(spills, key=lambda name: int(name.split("-")[-1]))
            with open(f"{folder}/{oldest}", "r+b") as f:
                own = os.pread(f.fileno(), LENGTH, OFFSET)
                os.pwrite(f.fileno(), own if CONTROL or not stale else stale, OFFSET)
            node.process.send_signal(signal.SIGCONT)
            assert len(own) == LENGTH
            stale = own
        print(path, commit.result())
    if commit.result().code == "busy":
        return None
    commit.result().must()
    missed = [key for key in range(KEYS, KEYS + 300) if "second" not in node.paths("t", where=f"x = {key}")]
    print("verify:", node.call("POST", "t/verify"))
    return f"plans miss the file for {len(missed)} of 300 of its keys, such as {missed[0]}" if missed else None


if __name__ == "__main__":
    main(test)
