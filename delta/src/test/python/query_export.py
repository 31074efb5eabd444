"""Prints the ids that delta-rs and Polars find where kg is 500, and all ids once delta-rs has compacted the table."""

import os
import sys
from collections.abc import Callable

import polars as pl
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from deltalake.exceptions import DeltaError

folder: str = sys.argv[1]


def select(where: str) -> list[int]:
    rows = QueryBuilder().register("t", DeltaTable(folder)).execute("SELECT * FROM t WHERE " + where)
    return list(pa.table(rows.read_all())["id"].to_pylist())


def compacted() -> list[int]:
    DeltaTable(folder).optimize.compact()
    return select("true")


def show(label: str, read: Callable[[], list[int]]) -> None:
    try:
        print(label, sorted(read()))
    except DeltaError:
        print(label, "refused")
    except (pl.exceptions.SchemaError, FileNotFoundError):
        print(label, "failed")


show("delta-rs", lambda: select("kg = 500"))
show("limited", lambda: select("true LIMIT 2"))
show("Polars", lambda: pl.scan_delta(folder).filter(pl.col("kg") == 500).collect()["id"].to_list())
show("compacted", compacted)

# Arrow's threads can abort the interpreter while it shuts down.
sys.stdout.flush()
os._exit(0)
