"""A data file's statistics, by the rules of docs/actions.md. A bound that is left out rules nothing out."""

from collections.abc import Iterator, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from ._schema import Column, is_list
from ._values import text_of

# A maximum of 32 or more code points covers every string that starts with it, and 64 fit in the log's 256 bytes.
_BOUND_CODE_POINTS = 64


def statistics(rows: pa.Table, columns: Sequence[Column]) -> dict[str, Any]:
    least, greatest, nulls = _gather(rows.columns, columns)
    return {"numRecords": rows.num_rows, "minValues": least, "maxValues": greatest, "nullCount": nulls}


def leaves_without_nan(rows: pa.Table) -> list[str]:
    """The Parquet paths that may have bounds in the footer. pyarrow's leave NaN out, so readers would skip its row."""
    footers: list[pq.FileMetaData] = []
    pq.ParquetWriter(pa.BufferOutputStream(), rows.schema, metadata_collector=footers).close()
    paths = [leaf.path for leaf in footers[0].schema]
    values = [leaf for column in rows.columns for leaf in leaves_of(column)]
    with_nan = {
        path
        for path, leaf in zip(paths, values, strict=True)
        if pa.types.is_floating(leaf.type) and pc.any(pc.is_nan(leaf)).as_py()
    }
    return [path for path in paths if path not in with_nan]


def leaves_of(array: pa.ChunkedArray) -> Iterator[pa.ChunkedArray]:
    """The scalar values at any depth, in the order of Parquet's columns."""
    if pa.types.is_struct(array.type):
        for member in array.flatten():
            yield from leaves_of(member)
    elif pa.types.is_map(array.type):
        yield from leaves_of(pa.chunked_array([each.values for each in array.chunks], array.type.field(0).type))
    elif is_list(array.type):
        # The function list_flatten would abort the process on an empty column of lists of maps.
        yield from leaves_of(pa.chunked_array([each.flatten() for each in array.chunks], array.type.value_type))
    else:
        yield array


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
