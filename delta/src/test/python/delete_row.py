"""Prints the days that delta-rs reads after it has deleted the first of December from the given table."""

import os
import sys

from deltalake import DeltaTable
from deltalake.exceptions import CommitFailedError

try:
    DeltaTable(sys.argv[1]).delete("day = '2026-12-01'")
except CommitFailedError:
    print("refused")
print(sorted(day.day for day in DeltaTable(sys.argv[1]).to_pyarrow_table()["day"].to_pylist()))

# Arrow's threads can abort the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
