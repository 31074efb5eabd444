"""Finds a scan's version, columns and files, mostly in one request."""

import time
import weakref
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from typing import Any, NamedTuple

import pyarrow as pa

from ._log import files_of, is_whole_plan, json_of, plan_request
from ._routes import TableRoutes, target
from ._transport import Reply, Request, is_json
from .errors import BadRequestError
from .records import DataFile

_FIRST_PART_BYTES = 1 << 20
_FILES_PER_SPLIT = 100_000
_FEW_FILES = 1000
"""A larger table that is scanned without a condition is planned only when it is read: a filter may yet follow."""
_DESCRIPTION_SECONDS = 600
"""A store may be moved, and a small table grows."""


class _Described(NamedTuple):
    schema: tuple[str, str]
    table: dict[str, Any]
    expires: float


_described: weakref.WeakKeyDictionary[TableRoutes, _Described] = weakref.WeakKeyDictionary()


@dataclass
class Plan:
    """The files of a scan, of any number. It keeps the first part, and fetches the others one split at a time."""

    routes: TableRoutes
    where: str | None
    table: dict[str, Any]
    """Of its description, only `version` and what describes columns and folders are sure to be that version's."""
    first_part: bytes | None = None

    @staticmethod
    def of(
        routes: TableRoutes, where: str | None, version: int | None, tag: str | None, timestamp: str | datetime | None
    ) -> "Plan":
        if where is not None and not isinstance(where, str):
            raise BadRequestError(
                f"'where' must be SQL, such as \"id = 7\", and not {type(where).__name__}. Give an expression to"
                " to_dataset().to_table(filter=) or to_polars().filter(), which prune as well."
            )
        where = where if where and where.strip() else None
        at, known, table = _at(version, tag, timestamp), _described.get(routes), None
        if known and known.expires < time.monotonic():
            known = None
        if not where and not (known and known.table["liveFiles"] <= _FEW_FILES):
            table = routes.send(Request("GET", target("", **at), is_whole=is_json)).json()
            if table["liveFiles"] > _FEW_FILES:
                return Plan(routes, None, table)
            at = {"version": table["version"]}
        reply = _first_part(routes, where, at)
        planned = int(reply.headers["Ledgerline-Version"])
        # After a recovery, the log is another, and may give an id to other columns.
        schema = reply.headers["Ledgerline-Schema-Id"], reply.headers.get("Ledgerline-Position", "").split("-")[0]
        if not (known and known.schema == schema and all(schema)):
            known = _Described(schema, table or routes.describe(planned), time.monotonic() + _DESCRIPTION_SECONDS)
            _described[routes] = known
        return Plan(routes, where, known.table | {"version": planned}, reply.body)

    def narrowed(self, where: str) -> "Plan":
        plan = Plan(self.routes, f"({self.where}) AND {where}" if self.where else where, self.table)
        plan._start()
        return plan

    def __iter__(self) -> Iterator[DataFile]:
        body = self._start()
        if len(body) < _FIRST_PART_BYTES:
            yield from files_of(body)
            return
        first: list[DataFile] = []
        with suppress(OSError, pa.ArrowInvalid):  # It ends inside a batch.
            first.extend(files_of(body))
        yield from first
        seen = {file.path for file in first}
        selection = {"where": self.where, "version": self.table["version"]}
        splits = Request("POST", "/splits", json_of(**selection, filesPerSplit=_FILES_PER_SPLIT), is_whole=is_json)
        for split in self.routes.send(splits).json()["splits"]:
            body = self.routes.send(plan_request(True, **selection, **split)).body
            yield from (file for file in files_of(body) if file.path not in seen)

    def _start(self) -> bytes:
        if self.first_part is None:
            self.first_part = _first_part(self.routes, self.where, {"version": self.table["version"]}).body
        return self.first_part


def _first_part(routes: TableRoutes, where: str | None, at: dict[str, Any]) -> Reply:
    request = replace(
        plan_request(True, where=where, **at),
        most_bytes=_FIRST_PART_BYTES,
        is_whole=lambda body: len(body) == _FIRST_PART_BYTES or is_whole_plan(body),
    )
    return routes.send(request)


def _at(version: int | None, tag: str | None, timestamp: str | datetime | None) -> dict[str, Any]:
    if sum(each is not None for each in (version, tag, timestamp)) > 1:
        raise BadRequestError("Give only one of 'version', 'tag' and 'timestamp'.")
    if timestamp is not None:
        try:
            moment = timestamp if isinstance(timestamp, datetime) else datetime.fromisoformat(timestamp)
        except (TypeError, ValueError):
            raise BadRequestError(f"'timestamp' must be a time like 2026-12-01 08:00:00, not {timestamp!r}.") from None
        if moment.utcoffset() is None and moment is timestamp:
            raise BadRequestError("'timestamp' needs a time zone. Give it one, such as tzinfo=datetime.UTC.")
        # Text is in UTC unless it has an offset, as in conditions.
        timestamp = (moment if moment.tzinfo else moment.replace(tzinfo=UTC)).astimezone(UTC).isoformat()
    return {"version": version, "tag": tag, "timestamp": timestamp}
