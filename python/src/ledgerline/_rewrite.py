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


def rewrite(routes: TableRoutes, change: Change, app: str | None, epoch: int | None) -> Changed:
    table = routes.describe()
    stored_after = routes.position()
    if skipped := _skipped(routes, table, app, epoch):
        return skipped
    with change(table) as prepare:
        attempt = 0
        while True:
            attempt += 1
            started = time.monotonic()
            prepared = prepare()
            try:
                return _commit(routes, prepared, stored_after, app, epoch)
            except (ConflictError, NotFoundError) as lost:
                # A merge is not found if this process was paused for so long that it was abandoned.
                if attempt == _ATTEMPTS:
                    raise ConflictError(f"The change lost {_ATTEMPTS} races. Nothing was written. {lost}") from lost
            # In proportion to the work, so that rivals come out one after another whatever their size.
            time.sleep(random.uniform(0, min(attempt * (time.monotonic() - started), _LONGEST_PAUSE_SECONDS)))
            if skipped := _skipped(routes, routes.describe(), app, epoch):
                return skipped


def _skipped(routes: TableRoutes, table: dict[str, Any], app: str | None, epoch: int | None) -> Changed | None:
    """Only the coordinator knows whose epoch it is. A commit that asks for a past version is skipped or refused."""
    if epoch is None or epoch > table["epochs"].get(app, -1):
        return None
    route = target("/commits", app=app, epoch=epoch, version=table["version"])
    return Changed(routes.send(Request("POST", route, b"", is_whole=is_json)).json()["version"], skipped=True)


def _commit(
    routes: TableRoutes, prepared: Prepared, stored_after: str | None, app: str | None, epoch: int | None
) -> Changed:
    if epoch is None and not (prepared.inserted or prepared.updated or prepared.deleted):
        abandon(routes, prepared.merge)
        return Changed(prepared.read_version)
    options = {"storedAfter": stored_after, "byRow": prepared.by_row, "app": app, "epoch": epoch}
    route = target(f"/merges/{prepared.merge}/commit", **options)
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
