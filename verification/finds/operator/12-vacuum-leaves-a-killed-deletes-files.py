"""Vacuum must delete what a killed `delete` left, once that is a day old. Needs `cc`, to let two days pass."""

import subprocess
import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main, stop

LATER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, t);
    if (id == CLOCK_REALTIME) t->tv_sec += 2 * 86400;
    return result;
}
/* New files get the later date too. */
static long shift(long made) { return made >= atol(getenv("LATER_FROM")) ? 2 * 86400 : 0; }
#define WRAP(name, parameters, arguments, seconds) int name parameters { \
    static int (*real) parameters; if (!real) real = dlsym(RTLD_NEXT, #name); \
    int result = real arguments; if (!result) seconds += shift(seconds); return result; }
WRAP(statx, (int d, const char *p, int f, unsigned m, struct statx *s), (d, p, f, m, s), s->stx_mtime.tv_sec)
WRAP(stat64, (const char *p, struct stat64 *s), (p, s), s->st_mtim.tv_sec)
WRAP(lstat64, (const char *p, struct stat64 *s), (p, s), s->st_mtim.tv_sec)
WRAP(fstat64, (int d, struct stat64 *s), (d, s), s->st_mtim.tv_sec)
WRAP(fstatat64, (int d, const char *p, struct stat64 *s, int f), (d, p, s, f), s->st_mtim.tv_sec)
"""


def test(r: Rig) -> tuple[bool, str]:
    library = str(r.dir / "later.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library, "-ldl"], input=LATER, text=True, check=True)
    coordinator = r.start()
    rows = r.file("rows.csv", "id,day\n" + "".join(f"{i},{i % 100}\n" for i in range(200)))
    r.must("append", "t", rows, "--partition-by", "day")
    folder, live = Path(r.store, "t"), set(r.plan("t"))

    def orphans() -> set[str]:
        return {str(file.relative_to(folder)) for file in folder.glob("day=*/*.parquet")} - live

    writer = r.spawn(NEW, *(["append", "t", rows] if CONTROL else ["delete", "t", "--where", "id < 100"]))
    while not orphans() and writer.poll() is None:
        time.sleep(0.001)
    writer.kill()
    time.sleep(1)
    assert orphans() and set(r.plan("t")) == live, "the writer was too quick"
    # This spares the hour after which an idle merge is abandoned.
    for merge in r.get("t/merges")["merges"]:
        assert r.http("DELETE", "t/merges/" + merge["id"])[0] < 300
    before = len(orphans())
    stop(coordinator)
    time.sleep(2)
    r.env.update(LD_PRELOAD=library, LATER_FROM=str(int(time.time())), XDG_CACHE_HOME=str(r.dir / "cache"))
    r.start()
    r.must("vacuum", "t")
    return bool(orphans()), f"two days later, vacuum leaves {len(orphans())} of the killed writer's {before} files"


main(test)
