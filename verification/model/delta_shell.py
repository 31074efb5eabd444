"""Reads exports with delta-rs and Polars, which need a Python of their own."""

import json
import operator
import pickle
import sys
from functools import reduce
from typing import Any

import polars as pl
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from frames import BOX, flat
from model import COMPARISONS, Filter, Term
from values import TYPES


def by_delta_rs(folder: str, where: Filter) -> Any:
    rows = QueryBuilder().register("t", DeltaTable(folder)).execute("SELECT * FROM t WHERE " + where.sql("datafusion"))
    return pa.table(rows.read_all())


def by_polars(folder: str, where: Filter) -> Any:
    terms = [expression(term) for term in where.terms] or [pl.lit(True)]
    joint = operator.and_ if where.joint == "AND" else operator.or_
    return pl.scan_delta(folder).filter(reduce(joint, terms)).collect().to_arrow()


def expression(term: Term) -> Any:
    name = term.column.name
    column = pl.col("box").struct.field(name.removeprefix(BOX)) if name.startswith(BOX) else pl.col(name)
    if "NULL" in term.test:
        return column.is_null() if term.test == "IS NULL" else column.is_not_null()
    values = pl.Series(pa.array(term.values, TYPES[term.column.kind][0]))
    if "IN" in term.test:
        return column.is_in(values.implode()) if term.test == "IN" else ~column.is_in(values.implode())
    return COMPARISONS[term.test](column, pl.lit(term.values[0], values.dtype))


for line in sys.stdin:
    _, engine, export, names, pickled = json.loads(line)
    try:
        table = {"delta-rs": by_delta_rs, "polars": by_polars}[engine](export, pickle.loads(bytes.fromhex(pickled)))
        print("answer:", json.dumps(flat(names, table.to_pylist()), default=str), flush=True)
    except (Exception, pl.exceptions.PanicException) as error:
        print("failure:", repr(error), flush=True)
