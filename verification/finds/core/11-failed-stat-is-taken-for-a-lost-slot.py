#!/usr/bin/env python3
"""F4: one failed stat in a directory store is reported as a lost slot, with the advice to replace the table."""

import subprocess
from pathlib import Path

from corerig import CONTROL, SCHEMA, Cluster, add, main

# If the file $ARMED exists, removes it and fails the next stat of a slot with EIO.
FAIL_ONCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int fails(const char *path) {
  if (!path || !strstr(path, "/log/000000000000/0") || unlink(getenv("ARMED"))) return 0;
  errno = EIO;
  return 1;
}
int statx(int dir, const char *path, int flags, unsigned mask, void *out) {
  int (*real)(int, const char *, int, unsigned, void *) = dlsym(RTLD_NEXT, "statx");
  return !(flags & 0x100) && fails(path) ? -1 : real(dir, path, flags, mask, out);
}
int stat64(const char *path, void *out) {
  int (*real)(const char *, void *) = dlsym(RTLD_NEXT, "stat64");
  return fails(path) ? -1 : real(path, out);
}
"""


def test(c: Cluster) -> str | None:
    shim, armed = f"{c.work}/eio.so", Path(c.work, "armed")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim, "-ldl"], input=FAIL_ONCE.encode(), check=True)
    a = c.start("a", LD_PRELOAD=shim, ARMED=str(armed))
    a.call("PUT", "t", {"schema": SCHEMA}).must()
    a.call("POST", "t/commits", [add("a")]).must()
    for n in range(5):
        if not CONTROL:
            armed.touch()
        reply = a.call("POST", "t/commits", [add(str(n))], str(n))
        if b"is damaged" in reply.body or "is stopped" in c.log("a"):
            return f"a sound table was stopped as damaged: {reply}"
    assert not armed.exists(), "no stat failed"
    return None


main(test)
