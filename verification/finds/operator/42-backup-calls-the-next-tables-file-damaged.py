"""A table that is renamed into a name must be backed up, whatever files the name's last table had."""

import os
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Rig, main

WRITE = """
import sys, pyarrow, pyarrow.parquet
pyarrow.parquet.write_table(pyarrow.table({"rate": [int(sys.argv[2])]}), sys.argv[1])
"""


def test(r: Rig) -> tuple[bool, str]:
    r.start()
    for table, rate in ("rates", 17), ("rates_next", 19):
        r.must("create", table, "--schema", "rate long")
        file = Path(r.get(table)["location"], f"part-{rate if CONTROL else 0}.parquet")
        subprocess.run([os.environ["ARROW_PYTHON"], "-c", WRITE, file, str(rate)], check=True)
        r.must("append", table, "--register", file)
    time.sleep(1)
    r.must("backup", "rates", "--to", r.vault)
    r.must("alter", "rates", "--rename-to", "rates_last")
    r.must("alter", "rates_next", "--rename-to", "rates")
    r.must("verify", "rates", "--data")
    codes = [r.cli("backup", "rates", "--to", r.vault, *more).returncode for more in ([], ["--check"])]
    r.must("backup", "rates", "--to", r.vault, "--allow-missing")
    r.must("recover", "copy", "--from", r.vault + "/rates", "--allow-missing")
    got = r.rows("SELECT rate FROM copy")
    return any(codes) or got != ["19"], f"backups of a sound table exit with {codes}, and its recovery holds {got}"


main(test)
