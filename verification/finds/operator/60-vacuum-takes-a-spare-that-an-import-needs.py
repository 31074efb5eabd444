"""A catch-up brings a file back after Delta's RESTORE. Vacuum runs beside it, and must leave the file its spare."""

import time
from pathlib import Path

from held_import import UPKEEP, Delta
from rig import CONTROL, Rig, main

RETENTION = {"delta.deletedFileRetentionDuration": "interval 1 second"}


def test(r: Rig) -> tuple[bool, str]:
    delta = Delta(r)
    r.start()
    delta.run(f"append(1); append(2); table().alter.set_table_properties({RETENTION})")
    r.must(*delta.command)
    known = tuple(file.name for file in Path(r.store).rglob("*.parquet"))
    delta.run("table().delete('id = 2')")
    r.must(*delta.command)
    delta.run("table().restore(2); append(3)")
    time.sleep(6)
    if CONTROL:
        r.must("vacuum", "t")

    def copies_the_new_file(method: str, path: str) -> bool:
        return method == "GET" and path.endswith(".parquet") and not path.endswith(known)

    with delta.held(delta.command, copies_the_new_file):
        time.sleep(1)
        if not CONTROL:
            r.must("vacuum", "t")
    r.must(*delta.command)
    assert r.rows("SELECT id FROM t ORDER BY id") == ["1", "2", "3"]
    delta.run(UPKEEP)
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2", "3"], f"after Delta's upkeep, the imported table gives {got}"


main(test)
