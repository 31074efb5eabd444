"""The routes of one table. Requests name its id and the newest position that has been seen."""

import dataclasses
import threading
import time
import urllib.parse
from typing import Any

from ._transport import Reply, Request, Transport, is_json
from .errors import BadRequestError


def target(route: str, **options: object) -> str:
    query = urllib.parse.urlencode({name: value for name, value in options.items() if value is not None})
    return f"{route}?{query}" if query else route


class TableRoutes:
    def __init__(self, transport: Transport, name: str, seen: dict[str, str] | None = None) -> None:
        if not isinstance(name, str) or name in ("", ".", ".."):
            raise BadRequestError(f"{name!r} is not a table's name.")
        self._name = name
        self._transport = transport
        self._path = "/v1/tables/" + urllib.parse.quote(name, safe="")
        self._lock = threading.Lock()
        self._seen = seen or {}
        self._coordinator_millis = 0

    def __reduce__(self) -> tuple[Any, ...]:
        with self._lock:
            return TableRoutes, (self._transport, self._name, dict(self._seen))

    def now_millis(self) -> int:
        """By the later clock, or the note of a writer whose own is slow would be overdue at once."""
        return max(time.time_ns() // 1_000_000, self._coordinator_millis)

    def describe(self, version: int | None = None) -> dict[str, Any]:
        return dict(self.send(Request("GET", target("", version=version), is_whole=is_json)).json())

    def position(self) -> str | None:
        with self._lock:
            return self._seen.get("Ledgerline-Position")

    def send(self, request: Request) -> Reply:
        with self._lock:
            headers = self._seen | request.headers
        reply = self._transport.send(dataclasses.replace(request, target=self._path + request.target, headers=headers))
        with self._lock:
            if table_id := reply.headers["Ledgerline-Table-Id"]:
                self._seen.setdefault("Ledgerline-Table-Id", table_id)
            if position := reply.headers["Ledgerline-Position"]:
                self._seen["Ledgerline-Position"] = _newer(self._seen.get("Ledgerline-Position", position), position)
            self._coordinator_millis = int(reply.headers.get("Ledgerline-Time-Ms", 0))
        return reply


def _newer(known: str, heard: str) -> str:
    """Incarnations have no order, so between two it is the one that was heard last."""
    (known_log, known_slot, _), (heard_log, heard_slot, _) = known.split("-"), heard.split("-")
    return known if known_log == heard_log and int(known_slot) > int(heard_slot) else heard
