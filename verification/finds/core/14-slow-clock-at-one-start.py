#!/usr/bin/env python3
"""K6, R5, K7: a directory's only clock is slow for one run of the coordinator. Needs `cc`."""

import os
import subprocess
import time
from pathlib import Path

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove

WRONG = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
#include <stdlib.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, t);
    if (id == CLOCK_REALTIME) t->tv_sec += atol(getenv("WRONG_BY"));
    return result;
}
#include <stdlib.h>
#include <sys/stat.h>
/* A local directory dates new files by the same wrong clock. */
static long shift(long made) { return made >= atol(getenv("CLOCK_SET_AT")) ? atol(getenv("WRONG_BY")) : 0; }
#define WRAP(name, parameters, arguments, seconds) int name parameters { \
    static int (*real) parameters; if (!real) real = dlsym(RTLD_NEXT, #name); \
    int result = real arguments; if (!result) seconds += shift(seconds); return result; }
WRAP(statx, (int d, const char *p, int f, unsigned m, struct statx *s), (d, p, f, m, s), s->stx_mtime.tv_sec)
WRAP(stat64, (const char *p, struct stat64 *s), (p, s), s->st_mtim.tv_sec)
WRAP(lstat64, (const char *p, struct stat64 *s), (p, s), s->st_mtim.tv_sec)
WRAP(fstat64, (int d, struct stat64 *s), (d, s), s->st_mtim.tv_sec)
WRAP(fstatat64, (int d, const char *p, struct stat64 *s, int f), (d, p, s, f), s->st_mtim.tv_sec)
"""
RETENTION, SLOW = 30, 0 if CONTROL else 40


def test(c: Cluster) -> str | None:
    shim = f"{c.work}/wrong.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=WRONG.encode(), check=True)
    node = c.start("a")
    node.call("PUT", "t", {"schema": SCHEMA, "retention": f"PT{RETENTION}S"}).must()
    file = Path(c.store, "t/a.parquet")
    file.write_text("rows")
    node.call("POST", "t/commits", [add("a.parquet")]).must()
    time.sleep(45)
    node.call("POST", "t/vacuum").must()
    node.kill()
    time.sleep(2)

    since = int(time.time())
    node = c.start("a", LD_PRELOAD=shim, WRONG_BY=str(-SLOW), CLOCK_SET_AT=str(since))
    node.call("POST", "t/commits", [remove("a.parquet")]).must()
    removed = time.monotonic()
    time.sleep(2)
    node.kill()
    for path in Path(c.store).rglob("*"):  # The slow clock dated these files too.
        if (made := path.stat().st_mtime) >= since:
            os.utime(path, (made - SLOW, made - SLOW))

    node = c.start("a")
    read = node.call("GET", "t/files", version=1)
    node.call("POST", "t/vacuum").must()
    age = time.monotonic() - removed
    print(f"after {age:.0f} s, version 1:", read, "\nits file is left:", file.exists())
    assert age < RETENTION, "the machine is too busy"
    if read.status == 410 or not file.exists():
        return "a retained version expired, or lost its file"
    node.kill()
    time.sleep(RETENTION + 3)
    c.start("a").call("POST", "t/vacuum").must()
    return "vacuum left an expired file" if file.exists() else None


main(test)
