"""Prints the last column's first value, as each of delta-rs's and Polars' two readers gives it."""

import os
import sys
from collections.abc import Callable
from typing import Any

import polars as pl
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from deltalake.exceptions import DeltaError

folder: str = sys.argv[1]
readers: list[Callable[[], Any]] = [
    lambda: QueryBuilder().register("t", DeltaTable(folder)).execute("SELECT * FROM t").read_all(),
    lambda: DeltaTable(folder).to_pyarrow_table(),
    lambda: pl.read_delta(folder),
    lambda: pl.read_delta(folder, use_pyarrow=True),
]
for read in readers:
    try:
        print(pa.table(read()).columns[-1][0].as_py())
    except DeltaError:
        print("refused")

# Arrow's threads can abort the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
