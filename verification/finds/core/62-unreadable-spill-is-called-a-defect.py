"""On S3, a commit gets `internal` if the local disk fails to open its spill once, just as it is sent. Needs `cc`.

Each try fails another of the commit's opens. The control fails none.
"""

import os
import struct
import subprocess

from corerig import CONTROL, SCHEMA, Cluster, add, main

# Counts the number in the file $COUNTDOWN down with each open of a spill for reading, and fails at zero.
SHIM = """
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
static long *left;
int open64(const char *path, int flags, ...) {
  va_list more; va_start(more, flags); int mode = va_arg(more, int); va_end(more);
  if (strstr(path, "ledgerline-files/scratch-") && (flags & O_ACCMODE) == O_RDONLY) {
    if (!left) left = mmap(0, 8, PROT_WRITE, MAP_SHARED, openat(AT_FDCWD, getenv("COUNTDOWN"), O_RDWR), 0);
    if (__sync_sub_and_fetch(left, 1) == 0) { errno = EIO; return -1; }
  }
  return openat(AT_FDCWD, path, flags, mode);
}
"""


def test(cluster: Cluster) -> str | None:
    cluster.use_s3()
    shim, countdown = f"{cluster.work}/open.so", f"{cluster.work}/countdown"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM.encode(), check=True)
    with open(countdown, "wb", buffering=0) as counter:
        counter.write(bytes(8))
        node = cluster.start("a", LD_PRELOAD=shim, COUNTDOWN=countdown)
        node.call("PUT", "t", {"schema": SCHEMA}).must()
        for failing in range(1, 7):
            os.pwrite(counter.fileno(), struct.pack("q", 0 if CONTROL else failing), 0)
            reply = node.call("POST", "t/commits", [add(os.urandom(20).hex()) for _ in range(20_000)])
            print(failing, reply)
            if reply.code == "internal":
                return f"one failed open of a spill gave {reply}"
            assert reply.code in ("ok", "busy"), reply
    return None


if __name__ == "__main__":
    main(test)
