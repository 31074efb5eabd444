"""Fetches parts of a data file, and hands out no byte that fails its checksum."""

import bisect
import functools
import os
import threading
from collections import OrderedDict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from typing import cast

import pyarrow as pa
import pyarrow.parquet as pq

from ._checksums import BLOCK_BYTES, REMEDY, block_sums_of, damaged, footer_start, tail_start
from ._crc32c import crc32c
from ._folder import OpenFile, is_remote, open_folder, s3_settings, store_errors
from ._identity import require_identity
from ._requests import Job, SideBySide, results_of
from ._spares import folders_of
from .errors import CorruptError, LedgerlineError
from .records import DataFile

_WHOLE_BYTES = 512 << 10
"""A file up to this size costs one request."""
_FIRST_READ_BYTES = (64 << 10, 1 << 20)
_GAP_BYTES = 256 << 10
"""Fetching so many needless bytes from S3 costs less than another request."""
_REQUEST_BYTES = 2 << 20
_MOST_AT_ONCE = 80
_MOST_BYTES_AT_ONCE = 32 << 20
_KEPT_FOOTER_BYTES = 16 << 20


def _first_read(size: int) -> range:
    """It is likely to hold the footer."""
    least, most = _FIRST_READ_BYTES
    return range(0 if size <= _WHOLE_BYTES else size - min(max(least, size // 128), most), size)


class _Place:
    """Where an entry's file lies. Delta may have deleted an imported one since the plan, which then has a spare."""

    def __init__(self, entry: DataFile, location: str) -> None:
        self.entry = entry
        self.name = f"{entry.root or location}/{entry.path}"
        self._folders = folders_of(entry.root, location)
        self.is_remote = any(map(is_remote, self._folders))
        self._file: OpenFile | None = None

    def job(self, wanted: range) -> Job:
        opening = [] if self._file else [(self._open, 0)]
        return Job(self.name, [*opening, (lambda unused: self._read(wanted), len(wanted))])

    def read(self, ranges: Sequence[range]) -> list[memoryview]:
        if self.is_remote:
            return results_of([self.job(each) for each in ranges])
        with store_errors(self.name):
            return [cast(memoryview, self._read(each)) for each in ranges]

    def _read(self, wanted: range) -> memoryview | None:
        if self._file:
            # If it has been deleted or replaced, opening it again tells.
            with suppress(OSError):
                return self._file.read(wanted)
        file = self._open()
        return None if file is None else file.read(wanted)

    def _open(self, unused: object = None) -> OpenFile | None:
        try:
            file = self._open_any()
        except FileNotFoundError:
            raise CorruptError(
                f"{self.name} is missing. If this version is old, vacuum may have it. {REMEDY}"
            ) from None
        if file and file.size != self.entry.size:
            raise CorruptError(f"{self.name} has {file.size} bytes, and was committed with {self.entry.size}. {REMEDY}")
        self._file = file or self._file
        return file

    def _open_any(self) -> OpenFile | None:
        planned, *spares = self._folders
        try:
            return open_folder(planned).open(self.entry.path)
        except (OSError, LedgerlineError):
            for folder in spares:
                with suppress(OSError, LedgerlineError):
                    return open_folder(folder).open(self.entry.path)
            raise


class CheckedFile:
    """A file whose size, footer and identity have been tested. Threads may share it."""

    def __init__(self, place: _Place, end: memoryview) -> None:
        entry = place.entry
        self.name = place.name
        self._place = place
        self._end, self._end_start = end, entry.size - len(end)
        if entry.crc32c is not None and (found := crc32c(self[:])) != entry.crc32c:
            raise damaged(self.name, f"its crc32c is {found}, but it was committed with {entry.crc32c}")
        self._fetch_end(tail_start(self))
        self._sums = block_sums_of(self, self.name)
        require_identity(self, self.name, entry.modification_time)
        self.is_whole = self._end_start == 0
        if self.is_whole and self._sums:
            self._sums.require_match([(0, self._end)])
        if not self.is_whole:
            start = tail_start(self)
            self._end, self._end_start = memoryview(bytes(self[start:])), start
        self._footer: pq.FileMetaData | None = None

    def __len__(self) -> int:
        return self._place.entry.size

    def __getitem__(self, part: slice) -> memoryview:
        """For the tests of the tail, and so not tested itself."""
        start, stop, _ = part.indices(len(self))
        self._fetch_end(start)
        return self._end[start - self._end_start : max(start, stop) - self._end_start]

    @property
    def has_checksums(self) -> bool:
        return self._sums is not None

    @property
    def held_bytes(self) -> int:
        return len(self._end)

    def footer(self) -> pq.FileMetaData:
        if self._footer is None:
            reader = pq.ParquetReader()
            reader.open(pa.py_buffer(self[max(0, footer_start(self)) :]), pre_buffer=False)
            self._footer = reader.metadata
        return self._footer

    def source(self, ranges: Iterable[range]) -> object:
        """What a Parquet reader opens. These ranges are fetched now, side by side, and any other when it is read."""
        return pa.py_buffer(self._end) if self.is_whole else _Source(self, self.stretches(ranges))

    def stretches(self, ranges: Iterable[range]) -> list[tuple[int, memoryview]]:
        """Bytes that cover the ranges, in order, by where they start."""
        requests = _requests_for(ranges, len(self), _GAP_BYTES if self._place.is_remote else 0)
        found = [(each.start, data) for each, data in zip(requests, self._place.read(requests), strict=True)]
        if self._sums:
            self._sums.require_match(found)
        return found

    def _fetch_end(self, start: int) -> None:
        if start < self._end_start:
            self._end = memoryview(b"".join([*self._place.read(_cut(range(start, self._end_start))), self._end]))
            self._end_start = start


def _requests_for(ranges: Iterable[range], size: int, gap_bytes: int) -> list[range]:
    """Whole blocks, with neighbours joined."""
    joined: list[range] = []
    for each in sorted(ranges, key=lambda each: each.start):
        start = max(0, each.start) // BLOCK_BYTES * BLOCK_BYTES
        stop = min(size, -(-each.stop // BLOCK_BYTES) * BLOCK_BYTES)
        if joined and start <= joined[-1].stop + gap_bytes:
            joined[-1] = range(joined[-1].start, max(stop, joined[-1].stop))
        else:
            joined.append(range(start, stop))
    return [request for each in joined for request in _cut(each)]


def _cut(whole: range) -> list[range]:
    return [whole[at : at + _REQUEST_BYTES] for at in range(0, len(whole), _REQUEST_BYTES)]


class _Source:
    """A file object over the stretches that were fetched. For one thread."""

    closed = False

    def __init__(self, file: CheckedFile, stretches: list[tuple[int, memoryview]]) -> None:
        self._file = file
        self._stretches = stretches
        self._position = 0

    def seek(self, offset: int, whence: int = 0) -> int:
        self._position = offset + (0, self._position, len(self._file))[whence]
        return self._position

    def tell(self) -> int:
        return self._position

    def read_buffer(self, count: int) -> pa.Buffer:
        wanted = range(self._position, min(len(self._file), self._position + count))
        parts = _parts_in(self._stretches, wanted)
        if sum(map(len, parts)) < len(wanted):
            parts = _parts_in(self._file.stretches([wanted]), wanted)
        self._position += len(wanted)
        return pa.py_buffer(parts[0] if len(parts) == 1 else b"".join(parts))

    def read(self, count: int) -> bytes:
        return bytes(self.read_buffer(count))

    def close(self) -> None:
        self._stretches = []


def _parts_in(stretches: list[tuple[int, memoryview]], wanted: range) -> list[memoryview]:
    first = max(0, bisect.bisect_right(stretches, wanted.start, key=lambda each: each[0]) - 1)
    last = bisect.bisect_left(stretches, wanted.stop, key=lambda each: each[0])
    return [data[max(0, wanted.start - start) : wanted.stop - start] for start, data in stretches[first:last]]


class _KeptFiles:
    """Large files on S3 that were read lately. A kept footer cannot mislead: later blocks must match its sums."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._files: OrderedDict[object, CheckedFile] = OrderedDict()
        self._bytes = 0

    def find(self, place: _Place) -> CheckedFile | None:
        with self._lock:
            if (key := self._key(place)) in self._files:
                self._files.move_to_end(key)
            return self._files.get(key)

    def offer(self, place: _Place, file: CheckedFile) -> None:
        with self._lock:
            if file.has_checksums and not file.is_whole and self._files.setdefault(self._key(place), file) is file:
                self._bytes += file.held_bytes
            while self._bytes > _KEPT_FOOTER_BYTES:
                self._bytes -= self._files.popitem(last=False)[1].held_bytes

    @staticmethod
    def _key(place: _Place) -> object:
        return place.name, place.entry.size, place.entry.modification_time, place.entry.crc32c, s3_settings()


def open_each(entries: Iterable[DataFile], location: str, first_at_once: int) -> Iterator[tuple[DataFile, CheckedFile]]:
    """Those on S3 come as they arrive. More are underway at once with each that is taken."""
    kept, running = _kept_files(os.getpid()), SideBySide()
    underway: dict[Job, _Place] = {}
    at_once, held_bytes = first_at_once, 0

    def arrived() -> tuple[DataFile, CheckedFile]:
        nonlocal at_once, held_bytes
        job = running.take()
        place, end = underway.pop(job), job.result()
        at_once, held_bytes = min(_MOST_AT_ONCE, at_once + 1), held_bytes - len(end)
        file = CheckedFile(place, end)
        kept.offer(place, file)
        return place.entry, file

    for entry in entries:
        place, first = _Place(entry, location), _first_read(entry.size)
        if not place.is_remote:
            yield entry, CheckedFile(place, *place.read([first]))
        elif first.start and (known := kept.find(place)) is not None:
            yield entry, known
        else:
            job = place.job(first)
            underway[job], held_bytes = place, held_bytes + len(first)
            running.start(job)
            while len(underway) >= at_once or held_bytes >= _MOST_BYTES_AT_ONCE:
                yield arrived()
    while underway:
        yield arrived()


@functools.cache
def _kept_files(process_id: int) -> _KeptFiles:
    """A forked process may have copied a lock that is held."""
    return _KeptFiles()
