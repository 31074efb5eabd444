"""Writes rows as data files.

No data file is ever deleted here. Those of a failed write stay in its note, and vacuum decides by the log.
"""

import contextlib
import json
import uuid
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from . import _checksums, _partitions
from ._conform import to_stored
from ._folder import Folder, open_folder, store_errors
from ._identity import identity
from ._keys import MAX_FILE_KEYS, keys
from ._schema import Column, columns_of, find
from ._statistics import leaves_without_nan, statistics
from .errors import ConflictError, ForbiddenError, OutcomeUnknownError, SchemaError

_FILE_BYTES_IN_MEMORY = 256 << 20
_PARALLEL_FILES = 8
_PATHS_PER_NOTE = 1000
_SAMPLE_FILES = 64


@dataclass(frozen=True)
class NewFile:
    partition_values: _partitions.PartitionValues
    rows: pa.Table


class NewFiles:
    """Stores the files as it is made."""

    def __init__(self, files: Sequence[NewFile], table: dict[str, Any], now_millis: int) -> None:
        columns = columns_of(table)
        key_columns = [find(columns, name) for name in table.get("keyColumns", [])]
        self._location = table["location"]
        self._folder = folder = open_folder(self._location)
        self._adds: list[dict[str, Any]] = []
        self._notes: list[str] = []
        with store_errors(self._location), ThreadPoolExecutor(_PARALLEL_FILES) as threads:
            for wave in _waves(files):
                encoded = list(threads.map(lambda file: _encode(file, columns, key_columns, now_millis), wave))
                self._notes.append(write_note(folder, table["id"], [add["path"] for add, _ in encoded], now_millis))
                list(threads.map(lambda file: folder.create(file[0]["path"], file[1]), encoded))
                self._adds += [add for add, _ in encoded]
                del encoded

    def actions(self) -> bytes:
        return "".join(json.dumps({"add": add}, ensure_ascii=False) + "\n" for add in self._adds).encode()

    def finds_all(self) -> bool:
        """Then the coordinator need not look. A failure is left to `require`."""
        with contextlib.suppress(OSError):
            return len(self._adds) <= _SAMPLE_FILES and self._first_absent() is None
        return False

    def require(self) -> None:
        """A writer that may not read the folder goes unchecked."""
        with contextlib.suppress(ForbiddenError), store_errors(self._location):
            if absent := self._first_absent():
                raise ConflictError(
                    f"{self._location} lacks {absent}. The folder was replaced, or vacuum took the file."
                )

    def keep(self, version: int) -> None:
        """The commit stands, so a store that fails now must not have it repeated. Vacuum deletes what notes stay."""
        with contextlib.suppress(OSError):
            if absent := self._first_absent():
                raise OutcomeUnknownError(
                    f"Version {version} was committed, but {self._location} now lacks {absent}."
                    " Run 'ledgerline verify --data'."
                )
            for note in self._notes:
                self._folder.delete(note)

    def _first_absent(self) -> str | None:
        """A backup that is put back by hand takes all files of a span of time, so a sample shows it."""
        paths = [add["path"] for add in self._adds]
        sample = dict.fromkeys([*paths[:: max(1, len(paths) // _SAMPLE_FILES)], *paths[-1:]])
        return next((path for path in sample if not self._folder.exists(path)), None)


def require_partition_columns(rows: pa.Table, table: dict[str, Any]) -> None:
    given = {name.lower() for name in rows.column_names}
    for name in table["partitionBy"] if rows.num_rows else ():
        if name.lower() not in given:
            raise SchemaError(f"The rows lack the partition column '{name}'. Add it, even if it is null.")


def lay_out(rows: pa.Table, table: dict[str, Any]) -> list[NewFile]:
    columns = columns_of(table)
    stored = to_stored(rows, columns)
    if stored.num_rows == 0:
        return []
    require_partition_columns(rows, table)
    rows_per_file = min(MAX_FILE_KEYS, max(1, stored.num_rows * _FILE_BYTES_IN_MEMORY // max(1, stored.nbytes)))
    return [
        NewFile(values, part[start : start + rows_per_file])
        for values, part in _partitions.split(stored, [find(columns, name) for name in table["partitionBy"]])
        for start in range(0, part.num_rows, rows_per_file)
    ]


def _waves(files: Sequence[NewFile]) -> Iterator[list[NewFile]]:
    """A file's name depends on its bytes, and must be noted before it is stored. So a note's files wait in memory."""
    wave, wave_bytes = [], 0
    for file in files:
        wave.append(file)
        wave_bytes += file.rows.nbytes
        if len(wave) == _PATHS_PER_NOTE or wave_bytes > (_PARALLEL_FILES - 1) * _FILE_BYTES_IN_MEMORY:
            yield wave
            wave, wave_bytes = [], 0
    if wave:
        yield wave


def write_note(folder: Folder, table_id: str, paths: Sequence[str], now_millis: int) -> str:
    name = f"_staging/write-{now_millis:015d}-{uuid.uuid4()}"
    folder.create(name, json.dumps({"tableId": table_id, "paths": paths}).encode())
    return name


def _encode(
    file: NewFile, columns: Sequence[Column], key_columns: Sequence[Column], now_millis: int
) -> tuple[dict[str, Any], bytes]:
    sink = pa.BufferOutputStream()
    bounded = leaves_without_nan(file.rows)
    with pq.ParquetWriter(
        sink, file.rows.schema, compression="snappy", store_schema=False, write_statistics=bounded
    ) as writer:
        writer.write_table(file.rows)
        writer.add_key_value_metadata(_checksums.BLANK_CLAIM)
    content = _checksums.with_checksums(memoryview(sink.getvalue()).cast("B"))
    stats = statistics(file.rows, columns) | {"conforms": True}
    described = {"keys": keys(file.rows, key_columns)} if key_columns else {}
    add = {
        "path": _partitions.new_path(file.partition_values, identity(memoryview(content), now_millis)),
        "size": len(content),
        "modificationTime": now_millis,
        "partitionValues": file.partition_values,
        "stats": stats,
        **described,
    }
    return add, content
