"""A path whose file vacuum has deleted can be added only if it has a file again. That goes for an imported one too."""

import time
from pathlib import Path

from rig import CONTROL, Rig, main


def test(r: Rig) -> tuple[bool, str]:
    r.must("import", "t", "--store", r.store, "--from-delta", r.delta([1]))
    r.start()
    r.must("append", "t", r.file("a.jsonl", '{"id":2}\n'))
    for file in Path(r.dir, "delta").glob("*.parquet"):
        file.unlink()  # As Delta's vacuum does. The table's link is left.
    assert r.rows("SELECT id FROM t ORDER BY id") == ["1", "2"]
    (entry,) = (add for add in r.plan("t").values() if ("root" in add) != CONTROL)
    assert r.commit("t", removes=[entry["path"]])[0] == 200
    r.must("alter", "t", "--retention", "1s")
    time.sleep(5)
    assert "Deleted 1 file" in r.must("vacuum", "t").stdout
    status, _ = r.commit("t", [entry])
    got = r.rows("SELECT id FROM t")
    return status == 200 or got is None, f"the add of the vacuumed file gets {status}, and the table gives {got}"


main(test)
