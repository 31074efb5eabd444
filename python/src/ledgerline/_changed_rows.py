"""Works out the rows that commits have inserted, updated and deleted, from the files that they added and ended."""

from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import batched, takewhile

import pyarrow as pa
import pyarrow.compute as pc

from . import _data_file, _log
from ._routes import TableRoutes
from ._schema import Column, arrow_schema, columns_of
from ._spares import original_root
from .errors import BadRequestError
from .records import Change, Commit, DataFile

_LABELS = pa.schema(
    [("_change_type", pa.string()), ("_commit_version", pa.int64()), ("_commit_timestamp", pa.timestamp("us", "UTC"))]
)
_FILES_AT_ONCE = 16
_COMMITS_AT_ONCE = 8


class ChangedRows:
    """The rows of the versions after one, in the columns of the last."""

    def __init__(self, routes: TableRoutes, after: int, until: int | None) -> None:
        self._routes = routes
        self._after = after
        self._table = routes.describe(until)
        self._columns = columns_of(self._table)
        self._schema = arrow_schema(self._columns)
        if not 0 <= after <= self._table["version"]:
            raise BadRequestError(f"'after' must be a version from 0 to {self._table['version']}, not {after}.")
        if taken := [name for name in self._schema.names if name.lower() in _LABELS.names]:
            raise BadRequestError(f"The feed adds a column '{taken[0]}', which the table has. Rename the table's.")

    def reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(pa.schema([*self._schema, *_LABELS]), self._batches())

    def _batches(self) -> Iterator[pa.RecordBatch]:
        changes = takewhile(
            lambda change: change.commit.version <= self._table["version"],
            _log.changes(self._routes, self._after, 0, knows_vectors=True),
        )
        with ThreadPoolExecutor(_COMMITS_AT_ONCE) as threads:
            for some in batched((piece for change in changes for piece in _pieces(change)), _COMMITS_AT_ONCE):
                for rows in threads.map(self._rows_of, some):
                    yield from rows.to_batches()

    def _rows_of(self, change: Change) -> pa.Table:
        commit = change.commit
        ended = {file.path: file for file in _log.ended(self._routes, commit.version)} if _ends_any(commit) else {}
        added = []
        for file in change.adds:
            old = ended.get(file.path)
            if old and _file_of(old) != _file_of(file):
                raise BadRequestError(
                    f"Version {commit.version} gave {file.path} another size, partition or root, so its old rows are"
                    " not known. Read the whole table at that version, and follow it from there."
                )
            if old and old.deletion_vector == file.deletion_vector:
                del ended[file.path]
            else:
                added.append(file)
        before = self._read(list(ended.values()), {file.path: file for file in added})
        after = self._read(added, ended)
        key = None
        if before.num_rows and after.num_rows:
            before, after = _without_shared(before, after)
            key = self._key_of(commit)
        return pa.concat_tables(
            [
                _labelled(before, pc.if_else(_shares_key(before, after, key), "update_preimage", "delete"), commit),
                _labelled(after, pc.if_else(_shares_key(after, before, key), "update_postimage", "insert"), commit),
            ]
        )

    def _read(self, files: Sequence[DataFile], other_side: dict[str, DataFile]) -> pa.Table:
        def read(file: DataFile) -> pa.Table:
            location, partition_by = self._table["location"], self._table["partitionBy"]
            return _data_file.read(file, location, self._columns, partition_by, not_in=other_side.get(file.path))

        with ThreadPoolExecutor(_FILES_AT_ONCE) as threads:
            return pa.concat_tables([self._schema.empty_table(), *threads.map(read, files)])

    def _key_of(self, commit: Commit) -> list[list[str]] | None:
        if commit.merge_key is None:
            return None
        then = columns_of(self._routes.describe(commit.version))
        paths = [_present_path(name.lower(), then, self._columns) for name in commit.merge_key]
        return paths if all(paths) else None


def _present_path(name: str, then: list[Column], now: list[Column]) -> list[str]:
    """A name that is no column's is a path with dots. Empty if it meant nothing, or what has been dropped."""
    path = []
    for step in [name] if any(column.name.lower() == name for column in then) else name.split("."):
        stored = {column.physical_name: column for column in then if column.name.lower() == step}
        present = next((column for column in now if column.physical_name in stored), None)
        if present is None:
            return []
        path.append(present.name)
        then, now = stored[present.physical_name].children, present.children if present.kind == "struct" else []
    return path


def _file_of(entry: DataFile) -> DataFile:
    """The same for two entries of one file, also if Delta has deleted it between their plans."""
    return replace(entry, deletion_vector=None, root=original_root(entry.root))


def _ends_any(commit: Commit) -> bool:
    return commit.removed + commit.replaced > 0


def _pieces(change: Change) -> list[Change]:
    if not _ends_any(change.commit):
        return [replace(change, adds=list(some)) for some in batched(change.adds, _FILES_AT_ONCE)]
    return [change] if change.commit.data_change or not change.adds else []


def _without_shared(before: pa.Table, after: pa.Table) -> tuple[pa.Table, pa.Table]:
    """The rows that each has more often than the other."""
    rows = pa.concat_tables([before, after])
    values = {str(number): _comparable(column) for number, column in enumerate(rows.columns)}
    signs = pa.concat_arrays([pa.repeat(-1, before.num_rows), pa.repeat(1, after.num_rows)])
    counted = pa.table(values | {"sign": signs, "place": pa.arange(0, rows.num_rows)})
    groups = counted.group_by(list(values)).aggregate([("sign", "sum"), ("place", "min")])
    uneven = groups.filter(pc.field("sign_sum") != 0)
    gains = list(zip(uneven["place_min"].to_pylist(), uneven["sign_sum"].to_pylist(), strict=True))

    def surplus(sign: int) -> pa.Table:
        return rows.take(pa.array([place for place, gain in gains for _ in range(sign * gain)], pa.int64()))

    return surplus(-1), surplus(1)


def _comparable(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Arrow cannot group by nested values, and tells NaNs apart by their bits."""
    if pa.types.is_floating(column.type):
        return pc.if_else(pc.is_nan(column), pa.scalar(float("nan"), column.type), column)
    if not pa.types.is_nested(column.type):
        return column
    return pa.chunked_array([[repr(value) for value in chunk.to_pylist()] for chunk in column.chunks], pa.string())


def _shares_key(rows: pa.Table, others: pa.Table, key: list[list[str]] | None) -> pa.Array:
    if not key:
        return pa.repeat(key is not None and others.num_rows > 0, rows.num_rows)
    theirs = set(_keys_in(others, key))
    return pa.array([values in theirs for values in _keys_in(rows, key)], pa.bool_())


def _keys_in(rows: pa.Table, key: list[list[str]]) -> list[str]:
    columns = [pc.struct_field(rows[name], fields) if fields else rows[name] for name, *fields in key]
    return [repr(values) for values in zip(*(column.to_pylist() for column in columns), strict=True)]


def _labelled(rows: pa.Table, types: pa.Array, commit: Commit) -> pa.Table:
    kind, *others = _LABELS
    rows = rows.append_column(kind, types)
    for field, value in zip(others, (commit.version, commit.time), strict=True):
        rows = rows.append_column(field, pa.repeat(pa.scalar(value, field.type), rows.num_rows))
    return rows
