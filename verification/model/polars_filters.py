"""The model's filters in Polars."""

import operator
from functools import reduce
from typing import Any

import polars as pl
import pyarrow as pa
from frames import BOX
from model import COMPARISONS, Filter, Term
from values import TYPES


def apply(frame: pl.LazyFrame, where: Filter) -> Any:
    """The rows, in Arrow."""
    terms = [_expression(term) for term in where.terms] or [pl.lit(True)]
    joint = operator.and_ if where.joint == "AND" else operator.or_
    return frame.filter(reduce(joint, terms)).collect().to_arrow()


def _expression(term: Term) -> Any:
    name = term.column.name
    column = pl.col("box").struct.field(name.removeprefix(BOX)) if name.startswith(BOX) else pl.col(name)
    if "NULL" in term.test:
        return column.is_null() if term.test == "IS NULL" else column.is_not_null()
    values = pl.Series(pa.array(term.values, TYPES[term.column.kind][0]))
    if "IN" in term.test:
        return column.is_in(values.implode()) if term.test == "IN" else ~column.is_in(values.implode())
    return COMPARISONS[term.test](column, pl.lit(term.values[0], values.dtype))
