"""The removal of an imported file must not make vacuum delete another file, which no version has listed."""

import shutil
import time
from pathlib import Path

from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    # The store is the lake's folder, and the import is rehearsed on a copy of its Delta table.
    copy, original = r.delta([1, 2]), Path(r.store, "other" if CONTROL else "t")
    shutil.copytree(copy, original)
    files = list(original.glob("*.parquet"))
    if r.cli("import", "t", "--store", r.store, "--from-delta", copy).returncode != 0:
        assert not CONTROL
        return False, "the import refuses a folder that holds a Delta table"
    r.start()
    assert all(add["root"] == copy for add in r.plan("t").values())
    r.must("alter", "t", "--retention", "1s")
    r.must("delete", "t", "--where", "id = 1")
    time.sleep(4)
    r.must("vacuum", "t")
    gone = [file.name for file in files if not file.exists()]
    return bool(gone), f"vacuum deleted {len(gone)} of {len(files)} files of a Delta table that was never imported"


main(test)
