"""Turns a plan's files into matching rows: it opens files ahead, picks their row groups, and reads those in threads."""

import functools
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from ._checked_file import open_each
from ._condition import Condition
from ._data_file import OpenDataFile, Projection
from ._folder import is_remote
from ._schema import Column
from .records import DataFile

_FIRST_OPEN_FILES = 40
_MOST_BATCHES_AHEAD = 128
_REMOTE_THREADS = 48
_BATCH_BYTES = 8 << 20
"""Of decoded rows, as are the next two."""
_FIRST_BYTES_AHEAD = 16 << 20
_MOST_BYTES_AHEAD = 192 << 20
_BATCH_FILES = 64
_FEW_GROUPS = 2
"""For so few, a look-up fetches all columns at once, and saves a round trip."""


class _Part(NamedTuple):
    """Row groups of one file."""

    file: OpenDataFile
    groups: list[int]
    likely_bytes: int
    likely_matches: bool


class Reader:
    def __init__(
        self, table: dict[str, Any], known: Sequence[Column], shown: Sequence[Column], condition: Condition | None
    ) -> None:
        tested = condition.column_names if condition else set()
        self._location: str = table["location"]
        self._condition = condition
        self._names = [column.name for column in shown]
        self._tested = Projection([column for column in known if column.name in tested], table["partitionBy"])
        self._others = Projection([column for column in shown if column.name not in tested], table["partitionBy"])
        self._is_remote = is_remote(self._location) or is_remote(table.get("root") or "")

    def read(self, files: Iterable[DataFile], *, wants_all: bool) -> Iterator[pa.Table]:
        """Unless the caller wants all rows or looks some up, it reads further ahead only as more are taken."""
        threads = ThreadPoolExecutor(_REMOTE_THREADS if self._is_remote else pa.cpu_count(), "ledgerline-read")
        underway: deque[tuple[Future[pa.Table | None], int]] = deque()
        is_look_up = self._condition is not None and self._condition.is_look_up
        held_bytes, allowed_bytes = 0, _MOST_BYTES_AHEAD if wants_all or is_look_up else _FIRST_BYTES_AHEAD

        def taken() -> list[pa.Table]:
            nonlocal held_bytes, allowed_bytes
            read, size = underway.popleft()
            held_bytes, allowed_bytes = held_bytes - size, min(_MOST_BYTES_AHEAD, allowed_bytes + 2 * size)
            return [] if (rows := read.result()) is None else [rows]

        try:
            opened = open_each(files, self._location, _FIRST_OPEN_FILES)
            for batch in _batches(part for each in opened for part in self._parts_of(OpenDataFile(*each))):
                underway.append((threads.submit(self._rows_of, batch), _bytes_of(batch)))
                held_bytes += underway[-1][1]
                while underway and (
                    held_bytes >= allowed_bytes or len(underway) >= _MOST_BATCHES_AHEAD or underway[0][0].done()
                ):
                    yield from taken()
            while underway:
                yield from taken()
        finally:
            threads.shutdown(wait=False, cancel_futures=True)

    def _parts_of(self, file: OpenDataFile) -> list[_Part]:
        groups: Sequence[int] = range(len(file.group_rows))
        if self._condition and (len(groups) > 1 or not file.held_bytes):
            groups = self._condition.may_match(
                functools.cache(lambda *path: file.bounds(self._tested, path)), len(groups)
            )
        likely_matches = len(groups) <= _FEW_GROUPS or not (self._condition and self._condition.is_look_up)
        parts: list[_Part] = []
        for group in groups:
            size = file.decoded_bytes(group, self._tested) + file.decoded_bytes(group, self._others)
            size += file.held_bytes // len(groups)
            if parts and parts[-1].likely_bytes + size <= _BATCH_BYTES:
                parts[-1] = _Part(file, [*parts[-1].groups, group], parts[-1].likely_bytes + size, likely_matches)
            elif file.group_rows[group]:
                parts.append(_Part(file, [group], size, likely_matches))
        return parts

    def _rows_of(self, parts: list[_Part]) -> pa.Table | None:
        """The condition's columns come first. The others are decoded only in the row groups where a row matches."""
        sources = [
            part.file.fetch(part.groups, self._tested, *([self._others] if part.likely_matches else []))
            for part in parts
        ]
        tested = self._joined(list(zip(parts, sources, strict=True)), self._tested)
        kept = self._kept(parts, tested)
        if kept is None:
            matching = list(zip(parts, sources, strict=True))
        elif not kept.true_count:
            return None
        else:
            tested = None if tested is None else tested.filter(kept)
            matching, kept = self._with_matches(parts, sources, kept)
        others = self._joined(matching, self._others, kept)
        sides = [side for side in (tested, others) if side is not None]
        columns = {name: values for side in sides for name, values in zip(side.column_names, side.columns, strict=True)}
        return pa.Table.from_arrays([columns[name] for name in self._names], self._names)

    def _kept(self, parts: list[_Part], tested: pa.Table | None) -> pa.Array | None:
        """Whether each row is live and matches. None if all do."""
        masks = []
        if self._condition:
            rows = sum(part.file.group_rows[group] for part in parts for group in part.groups)
            matches = self._condition.matches(pa.table([pa.nulls(rows)], [""]) if tested is None else tested)
            masks.append(matches.fill_null(False))
        if any(part.file.entry.deletion_vector for part in parts):
            masks.append(pa.concat_arrays([part.file.live(part.groups) for part in parts]))
        kept = functools.reduce(pc.and_, masks) if masks else None
        kept = kept.combine_chunks() if isinstance(kept, pa.ChunkedArray) else kept
        return None if kept is None or not kept.false_count else kept

    def _with_matches(
        self, parts: list[_Part], sources: list[object], kept: pa.Array
    ) -> tuple[list[tuple[_Part, object]], pa.Array]:
        """The parts without the row groups in which no row is kept, and `kept` for what is left."""
        matching, masks, start = [], [], 0
        for part, source in zip(parts, sources, strict=True):
            groups = []
            for group in part.groups:
                mask = kept.slice(start, part.file.group_rows[group])
                start += len(mask)
                if mask.true_count:
                    groups.append(group)
                    masks.append(mask)
            if groups:
                matching.append((part._replace(groups=groups), source))
        return matching, pa.concat_arrays(masks)

    def _joined(
        self, parts: list[tuple[_Part, object]], projection: Projection, kept: pa.Array | None = None
    ) -> pa.Table | None:
        def rows(part: _Part, source: object, kept: pa.Array | None = None) -> pa.Table:
            if not part.likely_matches and projection is self._others:
                source = part.file.fetch(part.groups, projection)
            return part.file.rows(source, part.groups, projection, kept)

        if not projection.columns:
            return None
        if len(parts) == 1:
            return rows(*parts[0], kept)
        joined = pa.concat_tables([rows(*each) for each in parts]).combine_chunks()
        return joined if kept is None else joined.filter(kept)


def _bytes_of(parts: list[_Part]) -> int:
    return sum(part.likely_bytes for part in parts)


def _batches(parts: Iterable[_Part]) -> Iterator[list[_Part]]:
    """Files that are in memory already are read together, ever more of them. Any other part goes on at once."""
    batch: list[_Part] = []
    for count, part in enumerate(parts):
        if batch and not part.file.held_bytes:
            yield batch
            batch = []
        batch.append(part)
        if not part.file.held_bytes or len(batch) > min(count // 4, _BATCH_FILES) or _bytes_of(batch) >= _BATCH_BYTES:
            yield batch
            batch = []
    if batch:
        yield batch
