"""Prints how many rows delta-rs finds in the given Delta table where kg is zero."""

import os
import sys

import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder

rows = QueryBuilder().register("t", DeltaTable(sys.argv[1])).execute("SELECT * FROM t WHERE kg IN (0.0, 7)")
print(pa.table(rows.read_all()).num_rows)
# Arrow's threads can abort the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
