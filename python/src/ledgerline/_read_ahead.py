"""Bounds the rows that are decoded before a scan's reader takes them."""

from collections import deque
from concurrent.futures import Future

import pyarrow as pa

_MOST_BATCHES = 128
_FIRST_BYTES = 16 << 20
_MOST_BYTES = 192 << 20
_FIRST_GROWTH = 16.0


class ReadAhead:
    """The batches that threads decode, in order. For one thread.

    A footer tells a batch's encoded size, and repeated text can be a thousand times larger. So a finished batch counts
    by its rows' real size, and the others by the growth that was seen lately.
    """

    def __init__(self, threads: int, *, is_eager: bool, is_selective: bool) -> None:
        self._most_unfinished = 2 * threads
        self._allowed_bytes = _MOST_BYTES if is_eager else _FIRST_BYTES
        self._growth: float | None = 1 if is_selective else None
        self._batches: deque[Future[pa.Table | None]] = deque()
        self._guessed_bytes: dict[Future[pa.Table | None], int] = {}
        self._real_bytes: dict[Future[pa.Table | None], int] = {}

    def __len__(self) -> int:
        return len(self._batches)

    def scaled(self, guessed_bytes: int) -> float:
        return guessed_bytes * (self._growth or _FIRST_GROWTH)

    def add(self, batch: Future[pa.Table | None], guessed_bytes: int) -> None:
        self._batches.append(batch)
        self._guessed_bytes[batch] = guessed_bytes

    def is_due(self) -> bool:
        """Whether the oldest is to be taken before another is added."""
        for batch in [batch for batch in self._guessed_bytes if batch.done()]:
            self._measure(batch)
        return bool(self._batches) and (
            self._batches[0].done()
            or len(self._batches) >= _MOST_BATCHES
            or len(self._guessed_bytes) >= self._most_unfinished
            or sum(self._real_bytes.values()) + self.scaled(sum(self._guessed_bytes.values())) >= self._allowed_bytes
        )

    def take(self) -> list[pa.Table]:
        """Waits for the oldest, which may have no rows."""
        batch = self._batches.popleft()
        rows = batch.result()
        if batch in self._guessed_bytes:
            self._measure(batch)
        self._allowed_bytes = min(_MOST_BYTES, self._allowed_bytes + 2 * self._real_bytes.pop(batch))
        return [] if rows is None else [rows]

    def _measure(self, batch: Future[pa.Table | None]) -> None:
        guessed = self._guessed_bytes.pop(batch)
        rows = None if batch.exception() else batch.result()
        real = self._real_bytes[batch] = max(guessed, 0 if rows is None else rows.get_total_buffer_size())
        self._growth = max(real / max(1, guessed), 0.9 * (self._growth or 0), 1)
