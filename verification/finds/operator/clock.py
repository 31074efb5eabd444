"""Sets the clock that the rig's processes see, and with it the dates that a directory gives new files. Needs `cc`."""

import mmap
import struct
import subprocess
import time

from rig import Rig

SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static volatile long *steps; /* a count, then pairs of the real time in nanoseconds and the offset from then on */
__attribute__((constructor)) static void init(void) {
    int file = open(getenv("CLOCK_STEPS"), O_RDONLY);
    steps = mmap(0, 4096, PROT_READ, MAP_SHARED, file, 0);
    close(file);
}
static long offset(long seconds, long nanos) {
    for (long n = steps ? steps[0] : 0; n; n--)
      if (steps[2 * n - 1] <= seconds * 1000000000 + nanos) return steps[2 * n];
    return 0;
}
#define WRAP(name, parameters, arguments, time) int name parameters { \
    static int (*real) parameters; if (!real) real = dlsym(RTLD_NEXT, #name); \
    int result = real arguments; if (!result) time.tv_sec += offset(time.tv_sec, time.tv_nsec); return result; }
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, t);
    if (id == CLOCK_REALTIME) t->tv_sec += offset(t->tv_sec, t->tv_nsec);
    return result;
}
WRAP(statx, (int d, const char *p, int f, unsigned m, struct statx *s), (d, p, f, m, s), s->stx_mtime)
WRAP(stat64, (const char *p, struct stat64 *s), (p, s), s->st_mtim)
WRAP(lstat64, (const char *p, struct stat64 *s), (p, s), s->st_mtim)
WRAP(fstat64, (int d, struct stat64 *s), (d, s), s->st_mtim)
WRAP(fstatat64, (int d, const char *p, struct stat64 *s, int f), (d, p, s, f), s->st_mtim)
"""


class Clock:
    def __init__(self, r: Rig) -> None:
        library, file = r.dir / "clock.so", r.dir / "clock"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"]
        subprocess.run(build, input=SOURCE, text=True, check=True)
        file.write_bytes(bytes(4096))
        with file.open("r+b") as steps:
            self.steps = mmap.mmap(steps.fileno(), 0)
        self.count = 0
        r.env.update(LD_PRELOAD=str(library), CLOCK_STEPS=str(file))

    def set(self, offset_seconds: int) -> None:
        self.count += 1
        struct.pack_into("qq", self.steps, 16 * self.count - 8, time.time_ns(), offset_seconds)
        struct.pack_into("q", self.steps, 0, self.count)
