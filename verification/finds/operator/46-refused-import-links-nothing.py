"""The upgrade step "run import once more" must link the files "even if it is then refused"."""

import os
import subprocess

from rig import CONTROL, Rig, main

ADD_COLUMN = """
metadata = {} if control else {"__CHAR_VARCHAR_TYPE_STRING": "char(3)"}
table.alter.add_columns([deltalake.Field("code", "string", metadata=metadata)])
"""
UPKEEP = """
table.optimize.compact()
table.vacuum(0, dry_run=False, enforce_retention_duration=False)
"""


def in_delta(folder: str, statements: str) -> None:
    code = f"import deltalake, os\ncontrol = {CONTROL}\ntable = deltalake.DeltaTable({folder!r}){statements}os._exit(0)"
    subprocess.run([os.environ["SPARK_PYTHON"], "-c", code], check=True)


def test(r: Rig) -> tuple[bool, str]:
    r.delta([1])
    folder = str(r.dir / "delta")
    in_delta(folder, "\nimport pyarrow\ndeltalake.write_deltalake(table, pyarrow.table(dict(id=[2])), mode='append')\n")
    command = "import", "t", "--store", r.store, "--from-delta", folder
    r.must(*command, exe=os.environ["LEDGERLINE_FORMAT_3"])
    r.start()
    r.must("append", "t", r.file("a.jsonl", '{"id":3}\n'))
    in_delta(folder, ADD_COLUMN)
    assert r.cli(*command).returncode in (2, 4)
    in_delta(folder, UPKEEP)
    r.cli(*command)
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2", "3"], f"after the upgrade step and Delta's upkeep, the table gives {got}"


main(test)
