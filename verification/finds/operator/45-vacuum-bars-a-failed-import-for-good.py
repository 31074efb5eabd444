"""An import that was killed must succeed when it is run again, also after the nightly vacuum of the next day."""

import json
import os
import struct
import subprocess
import time
import zlib
from pathlib import Path

from rig import CONTROL, NEW, Rig, main
from warp import Warp

FILES = 40
WRITE = """
import sys, pyarrow, pyarrow.parquet
for n in range(int(sys.argv[2])):
    pyarrow.parquet.write_table(pyarrow.table({"id": range(20000)}), f"{sys.argv[1]}/part-{n}.parquet")
"""
SCHEMA = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}
FEATURES = {"readerFeatures": ["deletionVectors"], "writerFeatures": ["deletionVectors"]}
HEADER = [
    {"protocol": {"minReaderVersion": 3, "minWriterVersion": 7, **FEATURES}},
    {
        "metaData": {
            "id": "0b5c1f0e-0000-4000-8000-000000000001",
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps(SCHEMA),
            "partitionColumns": [],
            "configuration": {"delta.enableDeletionVectors": "true"},
        }
    },
]


def delta_commit(folder: Path, version: int, actions: list[dict]) -> None:
    (folder / "_delta_log" / f"{version:020}.json").write_text("".join(json.dumps(a) + "\n" for a in actions))


def vector_of_first_row(folder: Path) -> dict:
    bitmap = struct.pack("<IQIIIHHIH", 1681511377, 1, 0, 12346, 1, 0, 0, 16, 0)
    file = folder / "vector.bin"
    file.write_bytes(struct.pack(">BI", 1, len(bitmap)) + bitmap + struct.pack(">I", zlib.crc32(bitmap)))
    place = {"storageType": "p", "pathOrInlineDv": file.as_uri(), "offset": 1}
    return {**place, "sizeInBytes": len(bitmap), "cardinality": 1}


def test(r: Rig) -> tuple[bool, str]:
    delta = r.dir / "delta"
    (delta / "_delta_log").mkdir(parents=True)
    subprocess.run([os.environ["ARROW_PYTHON"], "-c", WRITE, delta, str(FILES)], check=True)
    common = {"partitionValues": {}, "modificationTime": 1, "dataChange": True, "stats": '{"numRecords":20000}'}
    files = [{"path": file.name, "size": file.stat().st_size, **common} for file in delta.glob("*.parquet")]
    delta_commit(delta, 0, HEADER + [{"add": file} for file in files])
    r.work = r.dir
    warp = Warp(r)
    command = "import", "t", "--store", r.store, "--from-delta", delta
    r.must(*command)
    vector = vector_of_first_row(delta)
    removes = [{"remove": {"path": file["path"], "dataChange": True, "deletionTimestamp": 1}} for file in files]
    delta_commit(delta, 1, removes + [{"add": {**file, "deletionVector": vector}} for file in files])
    catch_up = r.spawn(NEW, *command)
    while not any("_ledgerline" not in file.parts for file in Path(r.store, "t").rglob("*.parquet")):
        assert catch_up.poll() is None, catch_up.log.read_text()
        time.sleep(0.005)
    catch_up.kill()
    catch_up.wait()
    warp.skip(25 * 3600)
    r.start()
    assert r.get("t")["version"] == 1
    if not CONTROL:
        r.must("vacuum", "t")
    codes = [r.cli(*command).returncode for _ in range(2)]
    got = r.rows("SELECT count(*) FROM t WHERE id = 0")
    return any(codes) or got != ["0"], f"the import exits with {codes}, and {got} deleted rows are left"


main(test)
