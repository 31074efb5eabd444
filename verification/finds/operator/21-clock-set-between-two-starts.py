"""Retained versions must survive a clock that is put right between the starts of two coordinators."""

import time

from clock import Clock
from rig import CONTROL, Rig, main, stop

RETENTION = 40


def test(r: Rig) -> tuple[bool, str]:
    clock = Clock(r)
    earlier = r.start()
    time.sleep(3)
    stop(earlier)
    if not CONTROL:
        clock.set(-3600)
    first = r.start()
    time.sleep(3)
    clock.set(0)
    r.must("create", "t", "--schema", "id long", "--retention", f"{RETENTION}s")
    r.must("append", "t", r.file("rows.csv", "id\n1\n2\n"))
    r.start()
    time.sleep(RETENTION + 3)
    assert r.get("t")["sequencer"] == first.url
    began = time.monotonic()
    assert r.commit("t", removes=r.plan("t"))[0] == 200
    read, _ = r.http("GET", "t/files?version=1")
    stop(first)
    r.http("POST", "t/vacuum")
    restored, _ = r.http("POST", "t/restore", {"version": 1})
    age = time.monotonic() - began
    assert age < RETENTION - 3
    rows = r.rows("SELECT id FROM t ORDER BY id")
    words = f"{age:.0f} s into a retention of {RETENTION} s: read {read}, restore {restored}, rows {rows}"
    return read != 200 or rows != ["1", "2"], words


main(test)
