"""A data file's statistics, by the rules of docs/actions.md. A bound that is left out rules nothing out."""

from collections.abc import Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from ._schema import Column
from ._values import text_of

# A maximum of 32 or more code points covers every string that starts with it, and 64 fit in the log's 256 bytes.
_BOUND_CODE_POINTS = 64


def statistics(rows: pa.Table, columns: Sequence[Column]) -> dict[str, Any]:
    least, greatest, nulls = _gather(rows.columns, columns)
    return {"numRecords": rows.num_rows, "minValues": least, "maxValues": greatest, "nullCount": nulls}


def _gather(arrays: Sequence[pa.ChunkedArray], columns: Sequence[Column]) -> tuple[dict[str, Any], ...]:
    gathered: tuple[dict[str, Any], ...] = ({}, {}, {})
    for array, column in zip(arrays, columns, strict=True):
        is_struct = column.kind == "struct"
        found = _gather(array.flatten(), column.children) if is_struct else (*_bounds(array, column), array.null_count)
        for into, value in zip(gathered, found, strict=True):
            if value is not None:
                into[column.name] = value
    return gathered


def _bounds(array: pa.ChunkedArray, column: Column) -> tuple[object, object]:
    if column.kind in ("array", "map", "binary") or array.null_count == len(array):
        return None, None
    least, greatest = (_json(bound) for bound in pc.min_max(array).values())
    # Arrow passes over NaN, which to Ledgerline is the greatest number.
    if pa.types.is_floating(array.type) and pc.any(pc.is_nan(array)).as_py():
        return (None, None) if pc.all(pc.is_nan(array)).as_py() else (least, "NaN")
    return least, greatest


def _json(bound: pa.Scalar) -> object:
    if pa.types.is_boolean(bound.type):
        return bound.as_py()
    try:
        return text_of(bound)[:_BOUND_CODE_POINTS]
    except OverflowError:
        return None
