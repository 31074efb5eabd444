"""Vacuum must delete what a killed `delete` left, once that is a day old. Needs `cc`, to let two days pass."""

import time
from pathlib import Path

from rig import CONTROL, NEW, Rig, main, stop
from warp import Warp


def test(r: Rig) -> tuple[bool, str]:
    r.work = r.dir
    warp = Warp(r)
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
    warp.skip(2 * 86400)
    r.start()
    r.must("vacuum", "t")
    return bool(orphans()), f"two days later, vacuum leaves {len(orphans())} of the killed writer's {before} files"


main(test)
