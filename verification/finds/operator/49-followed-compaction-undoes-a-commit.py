"""An import that follows Delta's compaction must keep the table's own commits, or be refused."""

import os
import subprocess

from rig import CONTROL, Rig, main

WRITE = """
for n in 1, 2:
    rows = pyarrow.table({"id": [n], "depot": ["oslo"]})
    deltalake.write_deltalake(folder, rows, mode="append", partition_by=["depot"])
"""


def in_delta(folder: str, statements: str) -> None:
    code = f"import deltalake, os, pyarrow\nfolder = {folder!r}\n{statements}\nos._exit(0)"
    subprocess.run([os.environ["SPARK_PYTHON"], "-c", code], check=True)


def test(r: Rig) -> tuple[bool, str]:
    folder = str(r.dir / "delta")
    in_delta(folder, WRITE)
    command = "import", "t", "--store", r.store, "--from-delta", folder
    r.must(*command)
    r.start()
    (entry,) = r.plan("t", "?where=id%3D2&stats=true").values()
    assert r.commit("t", [{**entry, "partitionValues": {"depot": "porto"}}], query="?readVersion=1")[0] == 200
    wanted = r.rows("SELECT id, depot FROM t ORDER BY id")
    assert wanted == ["1,oslo", "2,porto"]
    r.must("verify", "t", "--data")
    if not CONTROL:
        in_delta(folder, "deltalake.DeltaTable(folder).optimize.compact()")
    r.cli(*command)
    got = r.rows("SELECT id, depot FROM t ORDER BY id")
    return got != wanted, f"the table held {wanted}, and after the import {got}"


main(test)
