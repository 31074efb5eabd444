"""Commits a change of rows once.

Each attempt is a merge that has all its results. Only this process commits one, and the next only after the last has
surely failed. So it does no harm if workers prepare a change twice, or die.
"""

import contextlib
import random
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any

from ._epochs import UsedEpoch
from ._fingerprint import fingerprint
from ._routes import TableRoutes, target
from ._transport import Request, is_json
from .errors import BusyError, ConflictError, LedgerlineError, NotFoundError, OutcomeUnknownError
from .records import Changed

_ATTEMPTS = 25
_LONGEST_PAUSE_SECONDS = 5
KNOWS_VECTORS = {"Ledgerline-Features": "deletion-vectors,checksums"}


@dataclass(frozen=True)
class Prepared:
    merge: str
    read_version: int
    by_row: bool
    inserted: int
    updated: int
    deleted: int
    after_commit: Callable[[int], None] = lambda version: None


type Preparer = Callable[[], Prepared]
"""Makes one attempt's merge."""

type Change = Callable[[dict[str, Any]], AbstractContextManager[Preparer]]
"""Given the table's description, stores what all attempts need."""


@dataclass(frozen=True)
class Batch:
    """A change with an epoch."""

    app: str
    epoch: int
    operation: str
    fingerprint: str

    @staticmethod
    def of(app: str | None, epoch: int | None, operation: str, terms: object, rows: Any = None) -> "Batch | None":
        if app is None or epoch is None:
            return None
        return Batch(app, epoch, operation, fingerprint([operation, terms], rows))


def rewrite(routes: TableRoutes, change: Change, batch: Batch | None, *, starts_again: bool = True) -> Changed:
    """A change that rests on a stated version cannot start again after a conflict."""
    table = routes.describe()
    stored_after = routes.position()
    if skipped := _skipped(routes, table, batch):
        return skipped
    with change(table) as prepare:
        attempt = 0
        while True:
            attempt += 1
            started = time.monotonic()
            prepared = prepare()
            try:
                return _commit(routes, prepared, stored_after, batch)
            except (ConflictError, NotFoundError) as lost:
                # A merge is not found if this process was paused for so long that it was abandoned.
                if skipped := _skipped(routes, routes.describe(), batch):
                    return skipped
                if isinstance(lost, ConflictError) and not starts_again:
                    raise
                if attempt == _ATTEMPTS:
                    raise ConflictError(f"The change lost {_ATTEMPTS} races. Nothing was written. {lost}") from lost
            # In proportion to the work, so that rivals come out one after another whatever their size.
            time.sleep(random.uniform(0, min(attempt * (time.monotonic() - started), _LONGEST_PAUSE_SECONDS)))


def _skipped(routes: TableRoutes, table: dict[str, Any], batch: Batch | None) -> Changed | None:
    if batch is None or batch.epoch > table["epochs"].get(batch.app, -1):
        return None
    used = UsedEpoch(routes, table, batch.app, batch.epoch)
    return Changed(used.skip_change(batch.operation, batch.fingerprint), skipped=True)


def _commit(routes: TableRoutes, prepared: Prepared, stored_after: str | None, batch: Batch | None) -> Changed:
    if batch is None and not (prepared.inserted or prepared.updated or prepared.deleted):
        abandon(routes, prepared.merge)
        return Changed(prepared.read_version)
    numbered = {"app": batch.app, "epoch": batch.epoch, "fingerprint": batch.fingerprint} if batch else {}
    route = target(f"/merges/{prepared.merge}/commit", storedAfter=stored_after, byRow=prepared.by_row, **numbered)
    request = Request("POST", route, b"", KNOWS_VECTORS, is_write=True, is_whole=is_json, conflict_lasts=True)
    try:
        result = routes.send(request).json()
    except (BusyError, OutcomeUnknownError):
        raise
    except LedgerlineError:
        abandon(routes, prepared.merge)
        raise
    if result.get("skipped"):
        return Changed(result["version"], skipped=True)
    prepared.after_commit(result["version"])
    return Changed(result["version"], prepared.inserted, prepared.updated, prepared.deleted)


def abandon(routes: TableRoutes, merge: str) -> None:
    """Frees the merge's files for packing. If this fails, the merge expires."""
    with contextlib.suppress(LedgerlineError):
        routes.send(Request("DELETE", f"/merges/{merge}"))
