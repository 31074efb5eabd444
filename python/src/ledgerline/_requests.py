"""Sends reads to S3 side by side, and a second copy of one that is late. See journal/reading-what-is-needed.md."""

import functools
import os
import queue
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

_ATTEMPTS = 3
_THREADS = 256
_PATIENCE = 2.5
"""Times the median. About one request in twenty to Amazon's S3 takes longer."""
_LEAST_PATIENCE_SECONDS = 0.03
_DOUBLING_BYTES = 2 << 20
"""A transfer of so many takes about as long as the wait for its first byte."""


class _Pace:
    """A running median of the time that a request takes. Threads race to move it, and may lose a step."""

    def __init__(self) -> None:
        self._median_seconds = 0.04

    def note(self, seconds: float, size: int) -> None:
        self._median_seconds *= 1.05 if seconds > self._usual_seconds(size) else 1 / 1.05

    def patience_seconds(self, size: int) -> float:
        return max(_LEAST_PATIENCE_SECONDS, _PATIENCE * self._usual_seconds(size))

    def _usual_seconds(self, size: int) -> float:
        return self._median_seconds * (1 + size / _DOUBLING_BYTES)


_pace = _Pace()


def side_by_side[T](reads: Sequence[tuple[Callable[[], T | None], int]], name: str) -> list[T]:
    """Takes reads with their sizes. One gives None if its reply was cut off, and is then repeated."""
    outcomes: queue.SimpleQueue[tuple[int, T | None | Exception]] = queue.SimpleQueue()
    results: dict[int, T] = {}
    sent, failed = [0] * len(reads), [0] * len(reads)
    late_at: dict[int, float] = {}

    def attempt(index: int) -> None:
        read, size = reads[index]
        start = time.monotonic()
        try:
            outcomes.put((index, read()))
            _pace.note(time.monotonic() - start, size)
        except Exception as failure:
            outcomes.put((index, failure))

    def send(index: int) -> None:
        sent[index] += 1
        late_at[index] = time.monotonic() + sent[index] * _pace.patience_seconds(reads[index][1])
        if sent[index] == _ATTEMPTS:
            del late_at[index]
        _threads(os.getpid()).submit(attempt, index)

    for index in range(len(reads)):
        send(index)
    while len(results) < len(reads):
        due = min(late_at, key=late_at.__getitem__, default=None)
        try:
            index, outcome = outcomes.get(timeout=None if due is None else max(0, late_at[due] - time.monotonic()))
        except queue.Empty:
            assert due is not None
            send(due)
            continue
        if index in results:
            continue
        if isinstance(outcome, Exception):
            raise outcome
        if outcome is not None:
            results[index] = outcome
            late_at.pop(index, None)
            continue
        failed[index] += 1
        if failed[index] == _ATTEMPTS:
            raise OSError(f"S3's replies for {name} were cut off.")
        if sent[index] == failed[index]:
            send(index)
    return [results[index] for index in range(len(reads))]


@functools.cache
def _threads(process_id: int) -> ThreadPoolExecutor:
    """A forked process has none of its parent's threads."""
    return ThreadPoolExecutor(_THREADS, "ledgerline-s3")
