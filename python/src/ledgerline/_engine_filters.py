"""Applies a dataset's filter as the library that gave it means it.

DuckDB and Polars spell their filters as expressions of pyarrow, and test no row again. But to them NaN is the greatest
number and equals itself, and both zeros are one value. journal/filters-of-other-libraries.md has the evidence.
"""

import functools
import math
import operator
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds

from ._expression import OPERATORS, Call, Node, Reference, columns_in, implied_by, parse
from .errors import BadRequestError

_NULL = pa.scalar(None, pa.bool_())
_DUCKDB_REMEDY = "Run SET disabled_optimizers = 'filter_pushdown,join_filter_pushdown,top_n' first."
_POLARS_REMEDY = "Use to_polars() in place of scan_pyarrow_dataset."


class RowFilter(NamedTuple):
    implied: str | None
    """A condition that holds for every row that passes."""
    names: Sequence[str]
    apply: Callable[[pa.Table], pa.Table]


type Meaning = Callable[[ds.Expression, pa.Schema, Sequence[str]], RowFilter]
"""Takes the filter, the dataset's schema and the columns that are asked for."""


def as_arrow_means(expression: ds.Expression, schema: pa.Schema, shown: Sequence[str]) -> RowFilter:
    if (node := parse(expression, schema)) is None:
        return RowFilter(None, schema.names, lambda rows: rows.filter(expression))
    return RowFilter(implied_by(node).if_true, columns_in(node), lambda rows: rows.filter(expression))


def as_polars_means(expression: ds.Expression, schema: pa.Schema, shown: Sequence[str]) -> RowFilter:
    """It does not tell whether a null is unlisted or unknown, and spells the test for an empty list as a constant."""
    node = _understood(expression, schema, _POLARS_REMEDY)
    most = _Spelling(pc.scalar(True), lists_take_nulls=True, remedy=_POLARS_REMEDY)
    least = _Spelling(_all_valid([(name,) for name in shown]), lists_take_nulls=False, remedy=_POLARS_REMEDY)
    return _between(node, least, most)


def as_duckdb_means(expression: ds.Expression, schema: pa.Schema, shown: Sequence[str]) -> RowFilter:
    """Of release 1, which spells `x <= NaN` as a constant, where `x` is one of the floats that it asks for.

    It hands over a test for null only as a hint, and before 1.5.3 without the hint's other half.
    """
    node = _understood(expression, schema, _DUCKDB_REMEDY)
    terms = node.arguments if isinstance(node, Call) and node.function == "and_kleene" else [node]
    terms = [each for each in terms if not (isinstance(each, Call) and each.function == "is_null")]
    if not terms:
        return RowFilter(None, [], lambda rows: rows)
    floats = [path for name in shown for path in _floats_in(schema.field(name), ())]
    some_valid = functools.reduce(operator.or_, [_all_valid([path]) for path in floats] or [pc.scalar(True)])
    most = _Spelling(some_valid, lists_take_nulls=False, remedy=_DUCKDB_REMEDY)
    return _between(Call("and_kleene", terms), most._replace(constants_hold=_all_valid(floats)), most)


def _floats_in(field: pa.Field, parent: tuple[str, ...]) -> Iterator[tuple[str, ...]]:
    if pa.types.is_floating(field.type):
        yield *parent, field.name
    elif pa.types.is_struct(field.type):
        yield from (path for member in field.type for path in _floats_in(member, (*parent, field.name)))


def _all_valid(paths: Sequence[tuple[str, ...]]) -> ds.Expression:
    return functools.reduce(operator.and_, [pc.field(*path).is_valid() for path in paths], pc.scalar(True))


def _understood(expression: ds.Expression, schema: pa.Schema, remedy: str) -> Node:
    if (node := parse(expression, schema)) is None:
        raise _not_understood(remedy)
    return node


def _not_understood(remedy: str) -> BadRequestError:
    return BadRequestError(f"The query's filter is not understood, and so cannot be applied. {remedy}")


class _Spelling(NamedTuple):
    """One reading of an engine's filter, as an expression that Arrow applies exactly."""

    constants_hold: ds.Expression
    """For which rows. A constant stands for a test that is null for the others."""
    lists_take_nulls: bool
    remedy: str

    def of(self, node: Node) -> Any:
        match node:
            case pa.BooleanScalar():
                return pc.if_else(self.constants_hold, node, _NULL)
            case Call("and_kleene" | "or_kleene" as function, sides):
                return functools.reduce(getattr(pc, function), map(self.of, sides))
            case Call("invert", [inner]):
                return ~self.of(inner)
            case Reference():
                return _value(node)
            case Call("is_valid", [Reference() as column]):
                return _value(column).is_valid()
            case Call("is_null", [Reference() as column, pa.Scalar() as options]):
                return _value(column).is_null(options["nan_is_null"].as_py())
            case Call("is_nan", [Reference() as column]):
                return _value(column).is_nan()
            case Call("is_in", [Reference() as column, pa.Scalar() as options]):
                return self._among(column, options["value_set"].values)
            case Call(function, [Reference() | pa.Scalar() as left, Reference() | pa.Scalar() as right]) if (
                function in OPERATORS
            ):
                return _compared(getattr(pc, function), left, right)
            case Call(function, [left, right]) if function in OPERATORS:
                return getattr(pc, function)(self.of(left), self.of(right))
            case Call("is_valid", [Call() as test]) if _has_one_reading(test):
                return self.of(test).is_valid()
            case Call("is_null", [Call() as test, _]) if _has_one_reading(test):
                return self.of(test).is_null()
        raise _not_understood(self.remedy)

    def _among(self, column: Reference, values: pa.Array) -> Any:
        """Arrow goes by a float's bits, and takes a null for unlisted."""
        subject = _value(column)
        found = subject.is_null() if pa.types.is_null(values.type) else subject.isin(values)
        listed = values.to_pylist() if _is_float(column) else []
        if 0 in listed:
            found |= subject.is_valid() & (subject == 0)
        if any(value is not None and math.isnan(value) for value in listed):
            found |= subject.is_valid() & subject.is_nan()
        return found if values.null_count or self.lists_take_nulls else pc.if_else(subject.is_valid(), found, _NULL)


def _has_one_reading(node: Node) -> bool:
    """Readings differ in what they take for null, so a test for null of such a node lies between none of them."""
    if isinstance(node, Call):
        return node.function != "is_in" and all(map(_has_one_reading, node.arguments))
    return not isinstance(node, pa.BooleanScalar)


def _between(node: Node, least: _Spelling, most: _Spelling) -> RowFilter:
    """Refuses rows that one reading keeps and the other does not."""
    sure, possible = least.of(node), most.of(node)
    is_plain = sure.equals(possible)

    def apply(rows: pa.Table) -> pa.Table:
        kept = rows.filter(possible)
        if not is_plain and kept.filter(sure).num_rows < kept.num_rows:
            raise BadRequestError(f"The query's filter arrives without what it means for a null. {most.remedy}")
        return kept

    return RowFilter(implied_by(node).if_true, columns_in(node), apply)


def _value(node: Reference | pa.Scalar) -> Any:
    return pc.field(*node.path) if isinstance(node, Reference) else pc.scalar(node)


def _is_float(node: Reference | pa.Scalar) -> bool:
    return bool(pa.types.is_floating(node.field.kind if isinstance(node, Reference) else node.type))


def _compared(compare: Callable[[Any, Any], Any], left: Reference | pa.Scalar, right: Reference | pa.Scalar) -> Any:
    """Beside a NaN, it is being NaN that is compared. A null stays one."""
    plain = compare(_value(left), _value(right))
    if not (_is_float(left) or _is_float(right)):
        return plain
    left_nan, right_nan = _value(left).is_nan(), _value(right).is_nan()
    return pc.if_else(left_nan | right_nan, compare(left_nan.cast(pa.int8()), right_nan.cast(pa.int8())), plain)
