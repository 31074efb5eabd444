"""What a Parquet footer tells of its columns: where they lie, and their bounds in each row group."""

import json
import re
from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from ._schema import is_bytes, is_text

_MICROS_IN = {"microseconds": 1, "milliseconds": 1000}
_WRITER = re.compile(r"(\S+) version v?(\d+)\.(\d+)")
_FIRST_RELIABLE = {"parquet-mr": (1, 10), "parquet-cpp-arrow": (12, 0), "DuckDB": (1, 0)}
"""The first release of each writer whose bounds have no known fault. The Java class Origin has the same list."""


class Layout:
    """The leaves of a Parquet schema, by their names in lower case. Many files share one."""

    def __init__(self, footer: pq.FileMetaData) -> None:
        self.schema = footer.schema
        reader = pq.ParquetReader()
        reader.open(pa.py_buffer(b""), metadata=footer, pre_buffer=False)
        self._paths = [tuple(step.lower() for step in path) for path in reader.column_paths]
        self.leaves: dict[str, list[int]] = {}
        for leaf, path in enumerate(self._paths):
            self.leaves.setdefault(path[0], []).append(leaf)
        columns = [self.schema.column(leaf) for leaf in range(len(self._paths))]
        self.has_int96 = any(column.physical_type == "INT96" for column in columns)
        self.text_leaves = {
            leaf
            for leaf, column in enumerate(columns)
            if column.logical_type.type == "STRING" and len(self._paths[leaf]) == 1 and not column.max_repetition_level
        }

    def bounds(
        self, footer: pq.FileMetaData, stored_path: Sequence[str], kind: pa.DataType
    ) -> tuple[pa.Array, pa.Array] | None:
        """None if they are in any doubt. So floats have none: writers leave NaN out."""
        path = tuple(step.lower() for step in stored_path)
        if self._paths.count(path) != 1 or not _is_reliable(footer.created_by or ""):
            return None
        leaf = self._paths.index(path)
        column = self.schema.column(leaf)
        read = None if column.max_repetition_level else _bounds_reader(column, kind)
        if read is None or (pa.types.is_temporal(kind) and self.has_legacy_calendar(footer)):
            return None
        chunks = (footer.row_group(group).column(leaf).statistics for group in range(footer.num_row_groups))
        try:
            pairs = [read(each) if each is not None and each.has_min_max else (None, None) for each in chunks]
            return pa.array([pair[0] for pair in pairs], kind), pa.array([pair[1] for pair in pairs], kind)
        except (ValueError, OverflowError):  # Text that is cut inside a character, or a number that does not fit.
            return None

    def has_legacy_calendar(self, footer: pq.FileMetaData) -> bool:
        metadata = footer.metadata or {}
        release = metadata.get(b"org.apache.spark.version", b"")
        if release.startswith((b"1.", b"2.")) or b"org.apache.spark.legacyDateTime" in metadata:
            return True
        return self.has_int96 and (release.startswith(b"3.0.") or b"org.apache.spark.legacyINT96" in metadata)


def _is_reliable(created_by: str) -> bool:
    writer = _WRITER.match(created_by)
    if not writer or writer[1] not in _FIRST_RELIABLE:
        return False
    return (int(writer[2]), int(writer[3])) >= _FIRST_RELIABLE[writer[1]]


def _bounds_reader(column: pq.ColumnSchema, kind: pa.DataType) -> Callable[[pq.Statistics], tuple[Any, Any]] | None:
    logical, is_whole = json.loads(column.logical_type.to_json()), column.physical_type in ("INT32", "INT64")
    meaning = logical["Type"]
    if pa.types.is_decimal(kind) and meaning == "Decimal":
        return lambda chunk: (chunk.min, chunk.max)
    if pa.types.is_timestamp(kind) and meaning == "Timestamp" and (micros := _MICROS_IN.get(logical["timeUnit"])):
        return lambda chunk: (chunk.min_raw * micros, chunk.max_raw * micros)
    is_plain = (
        (pa.types.is_integer(kind) and is_whole and (meaning == "None" or logical.get("isSigned")))
        or (pa.types.is_date(kind) and meaning == "Date")
        or (pa.types.is_boolean(kind) and column.physical_type == "BOOLEAN")
        or (
            (is_text(kind) or is_bytes(kind)) and column.physical_type == "BYTE_ARRAY" and meaning in ("None", "String")
        )
    )
    return (lambda chunk: (chunk.min_raw, chunk.max_raw)) if is_plain else None


def byte_range(chunk: pq.ColumnChunkMetaData) -> range:
    start = chunk.data_page_offset
    if chunk.has_dictionary_page and 0 < chunk.dictionary_page_offset < start:
        start = chunk.dictionary_page_offset
    return range(start, start + chunk.total_compressed_size)
