"""A scan as a source of Polars, which hands it the columns, filter and limit of each query."""

import json
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import polars as pl
import pyarrow as pa
from polars.io.plugins import register_io_source

from ._condition import MIRRORED
from ._filters import UNKNOWN, Field, Filter, both, either

if TYPE_CHECKING:
    from .scan import Scan

_OPERATORS = {"Eq": "=", "NotEq": "<>", "Lt": "<", "LtEq": "<=", "Gt": ">", "GtEq": ">="}
_WHOLE_BITS = {"Int8": 8, "Int16": 16, "Int32": 32, "Int64": 64, "Int128": 128}
_ENDS = {"Both": (">=", "<="), "Left": (">=", "<"), "Right": (">", "<="), "None": (">", "<")}


def lazy_frame(scan: "Scan") -> pl.LazyFrame:
    def frames(
        columns: list[str] | None, predicate: pl.Expr | None, limit: int | None, batch_rows: int | None
    ) -> Iterator[pl.DataFrame]:
        # A limit that comes with a filter stands before it in the query.
        where = None if predicate is None or limit is not None else _implied_by(predicate, scan.schema)
        tested = [] if predicate is None else predicate.meta.root_names()
        names = scan.schema.names if columns is None else columns
        for rows in scan._narrowed(where, [*names, *tested])._tables(wants_all=limit is None):
            frame = pl.DataFrame(rows[:limit])
            yield (frame if predicate is None else frame.filter(predicate)).select(names or pl.all())
            if limit is not None and (limit := limit - rows.num_rows) <= 0:
                return

    return register_io_source(frames, schema=pl.DataFrame(scan.schema.empty_table()).schema)


def _implied_by(predicate: pl.Expr, schema: pa.Schema) -> str | None:
    try:
        return _Node(predicate, schema).filter().if_true
    except (pl.exceptions.PolarsError, ValueError, LookupError, TypeError, RecursionError):
        return None  # Polars promises no form for its expressions. One that is not known prunes nothing.


class _Node:
    def __init__(self, expression: pl.Expr, schema: pa.Schema) -> None:
        self._expression = expression
        self._schema = schema
        try:
            self._form: Any = json.loads(expression.meta.serialize(format="json"))
        except pl.exceptions.PolarsError:  # It calls Python.
            self._form = None

    def filter(self) -> Filter:
        match self._form, self._inputs():
            case {"BinaryExpr": {"op": "And" | "LogicalAnd"}}, sides:
                return both([side.filter() for side in sides])
            case {"BinaryExpr": {"op": "Or" | "LogicalOr"}}, sides:
                return either([side.filter() for side in sides])
            case {"BinaryExpr": {"op": name}}, [left, right] if name in _OPERATORS:
                operator = _OPERATORS[name]
                if left._is_literal():
                    return right._compared(MIRRORED[operator], left)
                return left._compared(operator, right)
            case {"Function": {"function": {"Boolean": "Not"}}}, [inner]:
                return ~inner.filter()
            case {"Function": {"function": {"Boolean": {"IsBetween": {"closed": closed}}}}}, [subject, *ends]:
                return both([subject._compared(*pair) for pair in zip(_ENDS[closed], ends, strict=True)])
            case {"Function": {"function": function}}, [subject, *arguments] if field := subject._field():
                if (called := _called(function, field, arguments)) != UNKNOWN:
                    return called
        field = self._field()
        return field.compared("=", pa.scalar(True)) if field else UNKNOWN

    def values(self) -> pa.Array | None:
        """Of a literal."""
        return pl.select(self._expression).to_series().to_arrow() if self._is_literal() else None

    def _is_literal(self) -> bool:
        return isinstance(self._form, dict) and "Scalar" in self._form.get("Literal", ())

    def _inputs(self) -> list["_Node"]:
        return [_Node(each, self._schema) for each in reversed(self._expression.meta.pop())] if self._form else []

    def _compared(self, operator: str, other: "_Node") -> Filter:
        field, values = self._field(), other.values()
        return field.compared(operator, values[0]) if field and values is not None else UNKNOWN

    def _field(self) -> Field | None:
        match self._form, self._inputs():
            case {"Column": name}, _:
                return Field.named(name, self._schema)
            case {"Function": {"function": {"StructExpr": {"FieldByName": name}}}}, [inner] if outer := inner._field():
                return outer.member(name)
            case {"Cast": {"dtype": {"Literal": str(target)}}}, [inner] if field := inner._field():
                widens = pa.types.is_integer(field.kind) and field.kind.bit_width <= _WHOLE_BITS.get(target, 0)
                return field if widens else None
        return None


def _called(function: object, field: Field, arguments: list[_Node]) -> Filter:
    match function, [each.values() for each in arguments]:
        case {"Boolean": "IsNull"}, []:
            return field.is_null()
        case {"Boolean": "IsNotNull"}, []:
            return ~field.is_null()
        case {"Boolean": {"IsIn": _}}, [pa.LargeListArray() as lists] if lists[0].is_valid:
            return field.among(lists[0].values)
        case {"StringExpr": "StartsWith"}, [pa.Array() as prefixes] if isinstance(prefixes[0].as_py(), str):
            return field.starts_with(prefixes[0].as_py())
    return UNKNOWN
