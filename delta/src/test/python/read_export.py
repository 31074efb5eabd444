"""Prints the ids that delta-rs and Polars read from the Delta table in the given folder."""

import os
import sys
from datetime import UTC, datetime

import polars as pl
from deltalake import DeltaTable

folder: str = sys.argv[1]
table: DeltaTable = DeltaTable(folder)
december: datetime = datetime(2026, 12, 1, 6, tzinfo=UTC)

print("delta-rs all", sorted(table.to_pyarrow_table()["id"].to_pylist()))
print("Polars all", sorted(pl.read_delta(folder)["id"].to_list()))
for column, value in (("id", 5), ("at", december), ("the port", "Gdańsk")):
    found = table.to_pyarrow_table(filters=[(column, "=", value)])
    print("delta-rs", column, sorted(found["id"].to_pylist()))
    frame = pl.scan_delta(folder).filter(pl.col(column) == value).collect()
    print("Polars", column, sorted(frame["id"].to_list()))
print("Polars count", pl.scan_delta(folder).select(pl.len()).collect().item())
maxima = pl.DataFrame(table.get_add_actions(flatten=True))["max.id"]
print("files with bounds", maxima.count())

# Arrow's threads can abort the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
