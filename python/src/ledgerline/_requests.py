"""Sends reads to S3 side by side, and a second copy of one that is late. See journal/reading-what-is-needed.md."""

import functools
import math
import os
import queue
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from ._folder import store_errors

type Step = tuple[Callable[[Any], Any], int]
"""One request, and its size. It takes the result of the step before, and gives None if its reply was cut off."""

_ATTEMPTS = 3
_THREADS = 256
_PATIENCE = 2.0
"""Times the median. About one request in eight to Amazon's S3 takes longer."""
_LEAST_PATIENCE_SECONDS = 0.03
_DOUBLING_BYTES = 2 << 20
"""A transfer of so many takes about as long as the wait for its first byte."""
_COPIES_PER_REPLY = 0.15
_MOST_SAVED_COPIES = 20


class _Pace:
    """The median time of a request, and how many more copies may be sent. Threads race, and may lose a step."""

    def __init__(self) -> None:
        self._median_seconds = 0.04
        self._copies: float = _MOST_SAVED_COPIES

    def note(self, seconds: float, size: int) -> None:
        self._median_seconds *= 1.05 if seconds > self._usual_seconds(size) else 1 / 1.05
        self._copies = min(_MOST_SAVED_COPIES, self._copies + _COPIES_PER_REPLY)

    def late_at(self, size: int) -> float:
        return time.monotonic() + max(_LEAST_PATIENCE_SECONDS, _PATIENCE * self._usual_seconds(size))

    def allows_copy(self) -> bool:
        """When all requests are late, copies would only add to the cause."""
        if self._copies < 1:
            return False
        self._copies -= 1
        return True

    def _usual_seconds(self, size: int) -> float:
        return self._median_seconds * (1 + size / _DOUBLING_BYTES)


_pace = _Pace()


class Job:
    """Requests for one file, in turn. Whichever copy of one is answered first goes on to the next."""

    def __init__(self, name: str, steps: Sequence[Step]) -> None:
        self.late_at = math.inf
        self._name = name
        self._steps = steps
        self._lock = threading.Lock()
        self._done = self._sent = self._cut = 0
        self._value: Any = None
        self._failure: Exception | None = None

    def result(self) -> Any:
        """The last step's."""
        with store_errors(self._name):
            if self._failure:
                raise self._failure
        return self._value

    def send(self) -> tuple[int, Any] | None:
        """Counts a copy of the present step, unless there have been enough. `attempt` must then make it."""
        with self._lock:
            return self._counted()

    def attempt(self, sent: tuple[int, Any] | None) -> bool:
        """Returns whether it was this call that ended the job."""
        while sent:
            number, given = sent
            (request, size), start, failure = self._steps[number], time.monotonic(), None
            try:
                value = request(given)
            except Exception as thrown:
                value, failure = None, thrown
            _pace.note(time.monotonic() - start, size)
            with self._lock:
                if number != self._done:
                    return False
                if value is not None:
                    self._value, self._done, self._sent, self._cut = value, number + 1, 0, 0
                elif failure or (cut := self._cut + 1) == _ATTEMPTS:
                    self._failure, self._done = failure or OSError("S3's replies were cut off."), len(self._steps)
                else:
                    self._cut = cut
                if self._done == len(self._steps):
                    self.late_at = math.inf
                    return True
                sent = self._counted() if self._sent == self._cut else None
        return False

    def _counted(self) -> tuple[int, Any] | None:
        if self._done == len(self._steps) or self._sent == _ATTEMPTS:
            self.late_at = math.inf
            return None
        self._sent += 1
        self.late_at = _pace.late_at(self._steps[self._done][1])
        return self._done, self._value


class SideBySide:
    """Jobs that one thread has started, and takes back as they end."""

    def __init__(self) -> None:
        self._underway: set[Job] = set()
        self._ended: queue.SimpleQueue[Job] = queue.SimpleQueue()

    def start(self, job: Job) -> None:
        self._underway.add(job)
        self._send(job)

    def take(self) -> Job:
        while True:
            now = time.monotonic()
            for job in self._underway:
                if job.late_at <= now and _pace.allows_copy():
                    self._send(job)
            # A job's next step may fall due while this waits.
            due = min((job.late_at for job in self._underway if job.late_at > now), default=math.inf)
            try:
                job = self._ended.get(timeout=min(due - now, _LEAST_PATIENCE_SECONDS))
            except queue.Empty:
                continue
            self._underway.remove(job)
            return job

    def _send(self, job: Job) -> None:
        if sent := job.send():
            _threads(os.getpid()).submit(self._attempt, job, sent)

    def _attempt(self, job: Job, sent: tuple[int, Any]) -> None:
        if job.attempt(sent):
            self._ended.put(job)


@functools.cache
def _threads(process_id: int) -> ThreadPoolExecutor:
    """A forked process has none of its parent's threads."""
    return ThreadPoolExecutor(_THREADS, "ledgerline-s3")


def results_of(jobs: Sequence[Job]) -> list[Any]:
    running = SideBySide()
    for job in jobs:
        running.start(job)
    for _ in jobs:
        running.take().result()
    return [job.result() for job in jobs]
