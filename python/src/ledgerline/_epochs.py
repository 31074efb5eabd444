"""Tells a repeat from another batch under an epoch that the table has passed.

Where the log and the store no longer show what that epoch brought, the batch counts as a repeat. The Java class
UsedEpoch has the same rules.
"""

import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

import pyarrow as pa

from . import _data_file, _log
from ._changed_rows import without_shared
from ._routes import TableRoutes, target
from ._schema import arrow_schema, columns_of, revision_of
from ._transport import Request, is_json
from .errors import ConflictError, CorruptError, ForbiddenError, VersionExpiredError
from .records import DataFile

_HISTORY_PAGE = 1000
_CANNOT_TELL = (VersionExpiredError, ForbiddenError, CorruptError)


@dataclass(frozen=True)
class UsedEpoch:
    routes: TableRoutes
    now: dict[str, Any]
    """The table's description, at a version that has this epoch or a later one."""
    app: str
    epoch: int

    def require_same_rows(self, files: Sequence[DataFile]) -> None:
        """Of an append, whose rows are in these files."""

        def differs(then: dict[str, Any]) -> bool:
            if revision_of(then) != revision_of(self.now):
                return False
            [change] = _log.changes_between(self.routes, then["version"] - 1, then["version"], 0, True)
            given = self._rows_of(files)
            return any(side.num_rows for side in without_shared(given, self._rows_of(change.adds, given.num_rows)))

        self._require_repeat(differs)

    def skip_change(self, operation: str, fingerprint: str) -> int:
        """Returns the table's version. An app's last fingerprint outlasts the commit that brought it."""

        def differs(then: dict[str, Any]) -> bool:
            commit = self._commits(then["version"] + 1, 1)[0]
            return bool(commit["operation"] != operation or commit.get("fingerprint", fingerprint) != fingerprint)

        # Only the coordinator knows whose epoch it is.
        version = self._probe(None)
        is_last = self.epoch == self._last_in(self.now)
        if is_last and not (self._is_last(fingerprint) or self._is_last("none")):
            if self._last_in(self.routes.describe()) == self.epoch:
                raise self._refusal(f"got another change under the epoch {self.epoch} of {self.app}")
        self._require_repeat(differs)
        return version

    def _probe(self, fingerprint: str | None) -> int:
        """A commit that asks for a past version is skipped or refused."""
        route = target("/commits", app=self.app, epoch=self.epoch, fingerprint=fingerprint, version=self.now["version"])
        return int(self.routes.send(Request("POST", route, b"", is_whole=is_json)).json()["version"])

    def _is_last(self, fingerprint: str) -> bool:
        with contextlib.suppress(ConflictError):
            return self._probe(fingerprint) >= 0
        return False

    def _require_repeat(self, differs: Callable[[dict[str, Any]], bool]) -> None:
        with contextlib.suppress(*_CANNOT_TELL):
            if (then := self._first_with_it()) is None:
                return
            if self._last_in(then) != self.epoch:
                problem = f"went past the epoch {self.epoch} of {self.app} without it"
            elif differs(then):
                problem = f"got other rows under the epoch {self.epoch} of {self.app}"
            else:
                return
            if not self._were_epochs_set_since(then["version"]):
                raise self._refusal(f"{problem}, at version {then['version']}")

    def _first_with_it(self) -> dict[str, Any] | None:
        """Steps back ever further, and then closes in. None if the version before that one has expired."""
        found, without, is_sure, step = self.now, -1, False, 1
        while found["version"] - without > 1:
            version = max(0, found["version"] - step) if without < 0 else (without + found["version"]) // 2
            described, step = None, 2 * step
            with contextlib.suppress(*_CANNOT_TELL):
                described = self.routes.describe(version)
            if described and self._last_in(described) >= self.epoch:
                found = described
            else:
                without, is_sure = version, described is not None
        return found if is_sure else None

    def _last_in(self, table: dict[str, Any]) -> int:
        return int(table["epochs"].get(self.app, -1))

    def _rows_of(self, files: Sequence[DataFile], most: float = float("inf")) -> pa.Table:
        """Stops once it has more than `most`."""
        columns = columns_of(self.now)
        parts, count = [arrow_schema(columns).empty_table()], 0
        for file in files:
            parts.append(_data_file.read(file, self.now["location"], columns, self.now["partitionBy"]))
            if (count := count + parts[-1].num_rows) > most:
                break
        return pa.concat_tables(parts)

    def _were_epochs_set_since(self, version: int) -> bool:
        """The version that was found may then not be the batch's own commit."""
        return any(
            commit["kind"] in ("restore", "recover", "import")
            for before in range(self.now["version"] + 1, version, -_HISTORY_PAGE)
            for commit in self._commits(before, min(_HISTORY_PAGE, before - version))
        )

    def _commits(self, before: int, limit: int) -> list[dict[str, Any]]:
        if commits := _log.history_entries(self.routes, limit, before):
            return commits
        raise VersionExpiredError(f"Version {before - 1} has expired.")

    def _refusal(self, problem: str) -> ConflictError:
        return ConflictError(
            f"The table {problem}, so this batch is no repeat. Nothing was written."
            f" To apply it, give it an epoch above {self._last_in(self.now)}."
        )
