"""After the upgrade step "run import once more", a table on one mount must outlast Delta's vacuum."""

import os
import subprocess

from rig import CONTROL, NEW, Rig, main

WRITE = """
for n in 1, 2:
    deltalake.write_deltalake(folder, pyarrow.table({"id": [n]}), mode="append")
"""
UPKEEP = """
deltalake.DeltaTable(folder).optimize.compact()
deltalake.DeltaTable(folder).vacuum(0, dry_run=False, enforce_retention_duration=False)
"""


def in_delta(folder: str, statements: str) -> None:
    code = f"import deltalake, os, pyarrow\nfolder = {folder!r}{statements}os._exit(0)"
    subprocess.run([os.environ["SPARK_PYTHON"], "-c", code], check=True)


def test(r: Rig) -> tuple[bool, str]:
    folder = str(r.dir / "delta")
    in_delta(folder, WRITE)
    command = "import", "t", "--store", r.store, "--from-delta", folder
    r.must(*command, exe=NEW if CONTROL else os.environ["LEDGERLINE_FORMAT_3"])
    r.start()
    r.must("delete", "t", "--where", "id = 2")
    assert r.cli(*command).returncode == 4
    r.must("restore", "t", "--version", 1)
    assert r.cli(*command).returncode == 4
    in_delta(folder, UPKEEP)
    got = r.rows("SELECT id FROM t ORDER BY id")
    return got != ["1", "2"], f"after two upgrade steps and Delta's upkeep, the newest version gives {got}"


main(test)
