"""Delta's files hold a column that its schema lacks. The table adds it. Following OPTIMIZE must change no row."""

import os
import subprocess

from rig import CONTROL, Rig, main

WRITE = """
os.mkdir(folder)
for n in 1, 2:
    pyarrow.parquet.write_table(pyarrow.table({"id": [n], "kg": [10 * n]}), f"{folder}/{n}.parquet")
deltalake.convert_to_deltalake(folder)
# As CONVERT TO DELTA does with a catalog table, whose columns it takes from the catalog.
log = pathlib.Path(folder, "_delta_log", 20 * "0" + ".json")
actions = [json.loads(line) for line in log.read_text().splitlines()]
for action in actions:
    if "metaData" in action:
        schema = json.loads(action["metaData"]["schemaString"])
        action["metaData"]["schemaString"] = json.dumps(dict(schema, fields=schema["fields"][:1]))
    action.get("add", {}).pop("stats", None)
log.write_text("\\n".join(map(json.dumps, actions)))
"""


def in_delta(folder: str, statements: str) -> None:
    code = f"import deltalake, json, os, pathlib, pyarrow.parquet\nfolder = {folder!r}\n{statements}\nos._exit(0)"
    subprocess.run([os.environ["SPARK_PYTHON"], "-c", code], check=True)


def test(r: Rig) -> tuple[bool, str]:
    folder = str(r.dir / "delta")
    in_delta(folder, WRITE)
    command = "import", "t", "--store", r.store, "--from-delta", folder
    r.must(*command)
    r.start()
    r.must("alter", "t", "--add-column", "kg long")
    before = r.rows("SELECT id, kg FROM t ORDER BY id")
    assert before
    if not CONTROL:
        in_delta(folder, "deltalake.DeltaTable(folder).optimize.compact()")
    r.cli(*command)
    after = r.rows("SELECT id, kg FROM t ORDER BY id")
    return after != before, f"the rows were {before}, and after the import they are {after}"


main(test)
