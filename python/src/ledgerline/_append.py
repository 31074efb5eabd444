"""Writes rows as data files, and commits them once.

No data file is ever deleted here. Those of a failed append stay in its note, and vacuum decides by the log.
"""

import contextlib
import json
import time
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
from ._routes import TableRoutes, target
from ._schema import Column, columns_of, find
from ._statistics import leaves_without_nan, statistics
from ._transport import Request, is_json
from .errors import ConflictError, ForbiddenError, OutcomeUnknownError, SchemaError

_FILE_BYTES_IN_MEMORY = 256 << 20
_PARALLEL_FILES = 8
_PATHS_PER_NOTE = 1000
_SAMPLE_FILES = 64


@dataclass(frozen=True)
class _NewFile:
    partition_values: _partitions.PartitionValues
    rows: pa.Table


def append(routes: TableRoutes, rows: pa.Table, options: dict[str, object]) -> int:
    table = routes.describe()
    stored_after = routes.position()
    columns = columns_of(table)
    key_columns = [find(columns, name) for name in table.get("keyColumns", [])]
    files = _lay_out(rows, columns, table["partitionBy"])
    if not files and options["epoch"] is None:
        return int(table["version"])
    location = table["location"]
    folder = open_folder(location)
    # By the later clock, or the note of a writer whose own is slow would be overdue at once.
    now_millis = max(time.time_ns() // 1_000_000, routes.coordinator_millis)
    adds: list[dict[str, Any]] = []
    notes: list[str] = []
    with store_errors(location), ThreadPoolExecutor(_PARALLEL_FILES) as threads:
        for wave in _waves(files):
            encoded = list(threads.map(lambda file: _encode(file, columns, key_columns, now_millis), wave))
            notes.append(_write_note(folder, table["id"], [add["path"] for add, _ in encoded], now_millis))
            list(threads.map(lambda file: folder.create(file[0]["path"], file[1]), encoded))
            adds += [add for add, _ in encoded]
            del encoded
    paths = [add["path"] for add in adds]

    has_just_looked = _finds_all(folder, paths)
    headers = {"Ledgerline-Files-Seen": "true"} if has_just_looked else {}

    def require_files() -> None:
        nonlocal has_just_looked
        if has_just_looked:
            has_just_looked = False
            return
        # A writer that may not read the folder goes unchecked.
        with contextlib.suppress(ForbiddenError), store_errors(location):
            if absent := _first_absent(folder, paths):
                raise ConflictError(f"{location} lacks {absent}. The folder was replaced, or vacuum took the file.")

    body = "".join(json.dumps({"add": add}, ensure_ascii=False) + "\n" for add in adds).encode()
    route = target("/commits", storedAfter=stored_after, schemaVersion=table["version"], **options)
    request = Request("POST", route, body, headers, is_write=True, is_whole=is_json, before_attempt=require_files)
    result = routes.send(request).json()
    if not result.get("skipped"):
        # The commit stands, so a store that fails now must not have it repeated. Vacuum deletes a note that is left.
        with contextlib.suppress(OSError):
            if absent := _first_absent(folder, paths):
                raise OutcomeUnknownError(
                    f"Version {result['version']} was committed, but {location} now lacks {absent}."
                    " Run 'ledgerline verify --data'."
                )
            for note in notes:
                folder.delete(note)
    return int(result["version"])


def _lay_out(rows: pa.Table, columns: Sequence[Column], partition_by: Sequence[str]) -> list[_NewFile]:
    stored = to_stored(rows, columns)
    if stored.num_rows == 0:
        return []
    given = {name.lower() for name in rows.column_names}
    for name in partition_by:
        if name.lower() not in given:
            raise SchemaError(f"The rows lack the partition column '{name}'. Add it, even if it is null.")
    rows_per_file = min(MAX_FILE_KEYS, max(1, stored.num_rows * _FILE_BYTES_IN_MEMORY // max(1, stored.nbytes)))
    return [
        _NewFile(values, part[start : start + rows_per_file])
        for values, part in _partitions.split(stored, [find(columns, name) for name in partition_by])
        for start in range(0, part.num_rows, rows_per_file)
    ]


def _waves(files: Sequence[_NewFile]) -> Iterator[list[_NewFile]]:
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


def _write_note(folder: Folder, table_id: str, paths: Sequence[str], now_millis: int) -> str:
    name = f"_staging/write-{now_millis:015d}-{uuid.uuid4()}"
    folder.create(name, json.dumps({"tableId": table_id, "paths": paths}).encode())
    return name


def _encode(
    file: _NewFile, columns: Sequence[Column], key_columns: Sequence[Column], now_millis: int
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


def _finds_all(folder: Folder, paths: Sequence[str]) -> bool:
    """Then the coordinator need not look. A failure is left to the look before the attempt."""
    with contextlib.suppress(OSError):
        return len(paths) <= _SAMPLE_FILES and _first_absent(folder, paths) is None
    return False


def _first_absent(folder: Folder, paths: Sequence[str]) -> str | None:
    """A backup that is put back by hand takes all files of a span of time, so a sample shows it."""
    sample = dict.fromkeys([*paths[:: max(1, len(paths) // _SAMPLE_FILES)], *paths[-1:]])
    return next((path for path in sample if not folder.exists(path)), None)
