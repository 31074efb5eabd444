#!/usr/bin/env python3
"""K6, R5, K7: a shared directory is full for a moment. A coordinator then goes by its own fast clock alone."""

import subprocess
from pathlib import Path

from corerig import CONTROL, SCHEMA, Cluster, add, main, remove, until

# No file can be made below $FULL_STORE while the file $FULL exists.
NO_ROOM = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
  if ((flags & O_CREAT) && strstr(path, getenv("FULL_STORE")) && !access(getenv("FULL"), F_OK)) {
    errno = ENOSPC;
    return -1;
  }
  va_list more;
  va_start(more, flags);
  return openat(AT_FDCWD, path, flags, va_arg(more, int));
}
"""


def test(c: Cluster) -> str | None:
    right = c.start("right")
    right.call("PUT", "t", {"schema": SCHEMA}).must()
    file, full, shim = Path(c.store, "t/a.parquet"), Path(c.work, "full"), f"{c.work}/full.so"
    file.write_text("rows")
    right.call("POST", "t/commits", [add("a.parquet")]).must()
    right.call("POST", "t/commits", [remove("a.parquet")]).must()
    right.kill()

    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=NO_ROOM.encode(), check=True)
    env = c.set_clock_behind(-8 * 86_400) | {"FULL": str(full), "FULL_STORE": str(Path(c.store).resolve())}
    env["LD_PRELOAD"] += " " + shim
    if not CONTROL:
        full.touch()
    fast = c.start("fast", **env)
    read = fast.call("GET", "t/files", version=1)
    full.unlink(missing_ok=True)
    assert until(lambda: fast.call("POST", "t/vacuum").code == "ok", 30)
    print("version 1:", read, "\nits file is left:", file.exists())
    return "a retained version expired, or lost its file" if read.status == 410 or not file.exists() else None


main(test)
