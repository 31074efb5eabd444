"""Writes the same rows as partitioned folders, by PyArrow, DuckDB and Polars."""

import sys
from pathlib import Path

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

folder = Path(sys.argv[1])
rows = pa.table({"id": [1, 2, 3, 4], "zip": ["007", "7", "a+b %/ü", None], "day": [1, 1, 2, 2]})
pq.write_to_dataset(rows, folder / "pyarrow", partition_cols=["zip", "day"])
settings = {"autoinstall_known_extensions": False, "autoload_known_extensions": False}
duckdb.connect(config=settings).from_arrow(rows).write_parquet(str(folder / "duckdb"), partition_by=["zip", "day"])
pl.DataFrame(rows).write_parquet(folder / "polars", partition_by=["zip", "day"])

for name, column in {
    "nanoseconds": pa.array([1], pa.timestamp("ns")),
    "duration": pa.array([1], pa.duration("s")),
    "nulls": pa.array([None]),
}.items():
    (folder / name).mkdir()
    pq.write_table(pa.table({"id": [1], "x": column}), folder / name / "a.parquet")
pq.write_table(pa.table({"id": [2], "x": [7]}), folder / "nulls" / "b.parquet")
