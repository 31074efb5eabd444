#!/usr/bin/env python3
"""K6, R5, K7: a coordinator starts with a slow clock, which is then put right. Later tables lose retained versions."""

import time

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove

RETENTION, SLOW = 300, 600


def test(c: Cluster) -> str | None:
    c.use_s3()
    a = c.start("a", **c.set_clock_behind(SLOW))
    c.set_clock_behind(SLOW if CONTROL else 0)
    a.call("PUT", "t", {"schema": SCHEMA, "retention": f"PT{RETENTION}S"}).must()
    c.s3("PUT", "t/a.parquet", b"rows").must()
    a.call("POST", "t/commits", [add("a.parquet")]).must()
    replaced = time.monotonic()
    a.call("POST", "t/commits", [remove("a.parquet")]).must()
    a.kill()

    b = c.start("b")
    read, vacuum = b.call("GET", "t/files", version=1), b.call("POST", "t/vacuum")
    file, after = c.s3("GET", "t/a.parquet").status, time.monotonic() - replaced
    print(f"after {after:.0f} of {RETENTION} s\nversion 1: {read}\nvacuum: {vacuum}\na.parquet: {file}")
    assert after < RETENTION - 3 and read.code in ("ok", "version_expired") and vacuum.code == "ok"
    return "a retained version expired, or lost its file" if read.code != "ok" or file == 404 else None


main(test)
