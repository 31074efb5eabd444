"""Reads exports with delta-rs and Polars, which need a Python of their own."""

import json
import pickle
import sys
from typing import Any

import polars as pl
import polars_filters
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from frames import flat
from model import Filter


def by_delta_rs(folder: str, where: Filter) -> Any:
    rows = QueryBuilder().register("t", DeltaTable(folder)).execute("SELECT * FROM t WHERE " + where.sql("datafusion"))
    return pa.table(rows.read_all())


def by_polars(folder: str, where: Filter) -> Any:
    return polars_filters.apply(pl.scan_delta(folder), where)


for line in sys.stdin:
    _, engine, export, names, pickled = json.loads(line)
    try:
        table = {"delta-rs": by_delta_rs, "polars": by_polars}[engine](export, pickle.loads(bytes.fromhex(pickled)))
        print("answer:", json.dumps(flat(names, table.to_pylist()), default=str), flush=True)
    except (Exception, pl.exceptions.PanicException) as error:
        print("failure:", repr(error), flush=True)
