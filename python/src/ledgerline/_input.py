"""Turns what a caller writes into an Arrow table."""

import sys
from datetime import date, datetime
from typing import Any

import pyarrow as pa

from .errors import SchemaError


def as_arrow(rows: Any) -> pa.Table:
    if not hasattr(rows, "__arrow_c_stream__"):
        raise SchemaError(f"The rows are a {type(rows).__name__}. Give an Arrow table or a DataFrame.")
    pandas, polars = sys.modules.get("pandas"), sys.modules.get("polars")
    if polars and isinstance(rows, polars.DataFrame):
        # Polars would hand over the objects' addresses in memory, as bytes.
        if objects := [name for name, kind in rows.schema.items() if kind == polars.Object]:
            raise SchemaError(f"'{objects[0]}' holds Python objects. Give it a type of Polars first.")
    try:
        if pandas and isinstance(rows, pandas.DataFrame):
            table = _from_pandas(rows)
        else:
            table = rows if isinstance(rows, pa.Table) else pa.table(rows)
        if pandas and isinstance(rows, pandas.Series):
            _require_unchanged(rows, "", pa.struct(table.schema))
        table.validate(full=True)
    except (TypeError, ValueError, OverflowError, pa.ArrowNotImplementedError) as refused:
        raise SchemaError(f"The rows cannot be read as Arrow: {refused}") from refused
    return table


def schema_of(given: Any) -> pa.Schema:
    polars = sys.modules.get("polars")
    if polars and isinstance(given, polars.LazyFrame):
        given = given.collect_schema()
    if polars and isinstance(given, polars.Schema):
        given = polars.DataFrame(schema=given)
    if isinstance(given, pa.RecordBatchReader):
        return given.schema
    if hasattr(given, "__arrow_c_stream__"):
        return as_arrow(given).schema
    try:
        return pa.schema(given)
    except (TypeError, ValueError) as refused:
        raise SchemaError(
            f"The schema is a {type(given).__name__} that Arrow cannot read as one. Give a schema of Arrow or Polars,"
            " an Arrow table or a DataFrame."
        ) from refused


def _from_pandas(frame: Any) -> pa.Table:
    # A named index is data. One without a name may only number the rows.
    for level, name in enumerate(frame.index.names):
        if name is None and len(frame) and frame.index.get_level_values(level).dtype.kind not in "iu":
            raise SchemaError(
                "The frame's index has no name, and holds more than row numbers."
                " Name its column with rename_axis(), or leave it out with reset_index(drop=True)."
            )
    if named := [name for name in frame.index.names if name is not None]:
        frame = frame.reset_index(named)
    table = pa.Table.from_pandas(frame, preserve_index=False)
    for (name, values), kind in zip(frame.items(), table.schema.types, strict=True):
        _require_unchanged(values, str(name), kind)
    return table


def _require_unchanged(values: Any, name: str, kind: pa.DataType) -> None:
    """Arrow gives Python objects the type of the first, and silently drops what that cannot hold."""
    if values.dtype == "category":
        values, kind = values.cat.remove_unused_categories().cat.categories, kind.value_type
    if values.dtype == object and not pa.types.is_string(kind):
        for value, converted in zip(values, pa.array(values, kind, from_pandas=True), strict=True):
            _require_fit(value, name, converted)


def _require_fit(value: Any, path: str, converted: pa.Scalar) -> None:
    kind = converted.type
    if isinstance(value, sys.modules["numpy"].ma.MaskedArray) and value.mask.any():
        raise SchemaError(f"'{path}' has a masked array, whose hidden values Arrow would store. Use its tolist().")
    if isinstance(value, pa.Scalar) or sys.modules["pandas"].isna(value) is True:
        return
    if pa.types.is_struct(kind):
        for member in kind:
            inner = value.get(member.name, value.get(member.name.encode()))
            _require_fit(inner, f"{path}.{member.name}".removeprefix("."), converted[member.name])
    elif pa.types.is_list(kind):
        for inner, element in zip(value, converted, strict=True):
            _require_fit(inner, path, element)
    elif (given := _kind_of_value(value)) != (held := _kind_of_type(kind)):
        raise SchemaError(f"'{path}' mixes {held} with {given}. Convert them to one kind.")
    elif getattr(value, "nanosecond", 0):
        raise SchemaError(f"'{path}' has {value}, which is finer than a microsecond. Round it first.")
    elif (pa.types.is_floating(kind) or pa.types.is_integer(kind)) and converted.as_py() != value:
        raise SchemaError(f"'{path}' has {value}, which Arrow would make {converted}. Convert its numbers to one type.")


def _kind_of_value(value: Any) -> str:
    numpy_kind = value.dtype.kind if hasattr(value, "dtype") else None
    if numpy_kind == "M" and value.dtype == "datetime64[D]":
        return "dates"
    if isinstance(value, datetime) or numpy_kind == "M":
        return "instants" if getattr(value, "tzinfo", None) else "times without a zone"
    if isinstance(value, date):
        return "dates"
    return "booleans" if isinstance(value, bool) or numpy_kind == "b" else "numbers or text"


def _kind_of_type(kind: pa.DataType) -> str:
    if pa.types.is_timestamp(kind):
        return "instants" if kind.tz else "times without a zone"
    if pa.types.is_date(kind):
        return "dates"
    return "booleans" if pa.types.is_boolean(kind) else "numbers or text"
