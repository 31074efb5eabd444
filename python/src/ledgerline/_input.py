"""Turns what a caller appends into an Arrow table."""

import sys
from datetime import date, datetime
from numbers import Integral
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
        table.validate(full=True)
    except (TypeError, ValueError, OverflowError, pa.ArrowNotImplementedError) as refused:
        raise SchemaError(f"The rows cannot be read as Arrow: {refused}") from refused
    return table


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
        if values.dtype == object and _has_times(kind):
            _require_uniform_times(values.dropna().tolist(), str(name), {})
    return table


def _has_times(kind: pa.DataType) -> bool:
    return pa.types.is_temporal(kind) or any(_has_times(kind.field(index).type) for index in range(kind.num_fields))


def _require_uniform_times(value: Any, path: str, seen: dict[str, str]) -> None:
    """Arrow gives Python objects the type of the first, and silently drops what that cannot hold."""
    if isinstance(value, date | Integral) and value == value:  # NaT differs from itself.
        kind = _kind_of(value)
        if seen.setdefault(path, kind) != kind:
            raise SchemaError(f"'{path}' mixes {seen[path]} with {kind}. Convert them to one kind.")
        if getattr(value, "nanosecond", 0):
            raise SchemaError(f"'{path}' has {value}, which is finer than a microsecond. Round it first.")
    elif isinstance(value, dict):
        for name, inner in value.items():
            _require_uniform_times(inner, f"{path}.{name}", seen)
    elif hasattr(value, "__iter__") and not isinstance(value, str | bytes):
        for inner in value:
            _require_uniform_times(inner, path, seen)


def _kind_of(value: date | Integral) -> str:
    if isinstance(value, datetime):
        return "instants" if value.tzinfo else "times without a zone"
    return "dates" if isinstance(value, date) else "numbers"
