"""Reads plans, history and changes. A reply that lacks its end is asked for again, and never used."""

import json
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from typing import Any

import pyarrow as pa

from ._routes import TableRoutes, target
from ._transport import Request, is_json
from .errors import BadRequestError
from .records import Change, Commit, DataFile

_ARROW = {"Accept": "application/vnd.ledgerline.plan+arrow"}
_KNOWS_CHECKSUMS = {"Ledgerline-Features": "checksums"}
_KNOWS_VECTORS = {"Ledgerline-Features": "deletion-vectors,checksums"}
_END_OF_ARROW = b"\xff\xff\xff\xff\x00\x00\x00\x00"
_VERSIONS_PER_REPLY = 100
_FIRST_PART_BYTES = 1 << 20
_FILES_PER_SPLIT = 100_000


def described_at(
    routes: TableRoutes, version: int | None, tag: str | None, timestamp: str | datetime | None
) -> dict[str, Any]:
    """The table as it is at the version that is named, or at the newest."""
    if sum(each is not None for each in (version, tag, timestamp)) > 1:
        raise BadRequestError("Give only one of 'version', 'tag' and 'timestamp'.")
    if isinstance(timestamp, datetime):
        if timestamp.utcoffset() is None:
            raise BadRequestError("'timestamp' needs a time zone. Give it one, such as tzinfo=datetime.UTC.")
        timestamp = timestamp.astimezone(UTC).isoformat()
    route = target("", version=version, tag=tag, timestamp=timestamp)
    return dict(routes.send(Request("GET", route, is_whole=is_json)).json())


def plan(
    routes: TableRoutes,
    where: str | None,
    version: int,
    stats_columns: Sequence[str] | None = None,
    *,
    knows_vectors: bool,
) -> list[DataFile]:
    return _planned(routes, _plan_request(knows_vectors, where=where, version=version, statsColumns=stats_columns))


class Plan:
    """The files of a scan, of any number. It keeps the first part, and fetches the others one split at a time."""

    def __init__(self, routes: TableRoutes, where: str | None, version: int) -> None:
        self._routes = routes
        self._selection = {"where": where, "version": version}
        self._first_part: bytes | None = None

    def start(self) -> bytes:
        if self._first_part is None:
            request = replace(
                _plan_request(True, **self._selection),
                most_bytes=_FIRST_PART_BYTES,
                is_whole=lambda body: len(body) == _FIRST_PART_BYTES or _is_whole_plan(body),
            )
            self._first_part = self._routes.send(request).body
        return self._first_part

    def __iter__(self) -> Iterator[DataFile]:
        body = self.start()
        if len(body) < _FIRST_PART_BYTES:
            yield from _files_of(body)
            return
        first: list[DataFile] = []
        with suppress(OSError, pa.ArrowInvalid):  # It ends inside a batch.
            first.extend(_files_of(body))
        yield from first
        seen = {file.path for file in first}
        splits = Request("POST", "/splits", _json(**self._selection, filesPerSplit=_FILES_PER_SPLIT), is_whole=is_json)
        for split in self._routes.send(splits).json()["splits"]:
            body = self._routes.send(_plan_request(True, **self._selection, **split)).body
            yield from (file for file in _files_of(body) if file.path not in seen)


def _plan_request(knows_vectors: bool, **fields: object) -> Request:
    headers = _ARROW | (_KNOWS_VECTORS if knows_vectors else _KNOWS_CHECKSUMS)
    return Request("POST", "/files", _json(**fields), headers, is_whole=_is_whole_plan)


def _json(**fields: object) -> bytes:
    return json.dumps({name: value for name, value in fields.items() if value is not None}, default=list).encode()


def ended(routes: TableRoutes, version: int) -> list[DataFile]:
    """The entries that a version removed or replaced."""
    route = f"/commits/{version}/ended"
    return _planned(routes, Request("GET", route, headers=_ARROW | _KNOWS_VECTORS, is_whole=_is_whole_plan))


def _is_whole_plan(body: bytes) -> bool:
    return body.endswith(_END_OF_ARROW)


def _planned(routes: TableRoutes, request: Request) -> list[DataFile]:
    return list(_files_of(routes.send(request).body))


def _files_of(plan: bytes) -> Iterator[DataFile]:
    return (file for batch in pa.ipc.open_stream(plan) for file in _files_in(batch))


def _files_in(batch: pa.RecordBatch) -> Iterator[DataFile]:
    templates = [json.loads(text) for text in batch["template"].dictionary.to_pylist()]
    names = ("stats", "deletionVector", "crc32c")
    optional = (batch[name] if name in batch.schema.names else pa.nulls(len(batch)) for name in names)
    columns = (batch["template"].indices, batch["rest"], batch["size"], batch["timeOffset"], *optional)
    for index, rest, size, offset, stats, vector, crc in zip(*(each.to_pylist() for each in columns), strict=True):
        template = templates[index]
        path = _path(template["path"], rest)
        deleted = json.loads(vector)["pathOrInlineDv"] if vector else None
        millis = template.get("modificationTime", 0) + offset
        partition, checksum = dict(template["partitionValues"]), None if crc == -1 else crc
        yield DataFile(path, size, partition, template.get("root"), stats, deleted, millis, checksum)


def _path(pieces: list[str | int | None], rest: bytes) -> str:
    path, digits, used = "", rest.hex(), 0
    for piece in pieces:
        if isinstance(piece, int):
            path += digits[used : used + piece]
            used += piece
        else:
            path += rest.decode() if piece is None else piece
    return path


def tags(routes: TableRoutes) -> dict[str, int]:
    return dict(routes.send(Request("GET", "/tags", is_whole=is_json)).json()["tags"])


def history(routes: TableRoutes, limit: int, before: int | None) -> list[Commit]:
    request = Request("GET", target("/history", limit=limit, before=before), is_whole=is_json)
    return [_commit(entry) for entry in routes.send(request).json()["commits"]]


def changes(routes: TableRoutes, after: int, wait_seconds: int, knows_vectors: bool) -> Iterator[Change]:
    newest = routes.describe()["version"]
    if after >= newest:
        yield from _changes(routes, after, None, wait_seconds, knows_vectors)
    for start in range(after, newest, _VERSIONS_PER_REPLY):
        yield from _changes(routes, start, min(newest, start + _VERSIONS_PER_REPLY), 0, knows_vectors)


def _changes(
    routes: TableRoutes, after: int, until: int | None, wait_seconds: int, knows_vectors: bool
) -> list[Change]:
    route = target("/changes", **{"from": after, "to": until, "wait": wait_seconds or None})
    found: list[Change] = []
    headers = _KNOWS_VECTORS if knows_vectors else {}
    request = Request("GET", route, headers=headers, wait_seconds=wait_seconds, is_whole=_has_end)
    for line in routes.send(request).body.splitlines():
        match json.loads(line):
            case {"commit": entry}:
                found.append(Change(_commit(entry), [], []))
            case {"add": entry}:
                found[-1].adds.append(_data_file(entry))
            case {"remove": entry}:
                found[-1].removes.append(entry["path"])
    return found


def _has_end(body: bytes) -> bool:
    last = body.rstrip().rpartition(b"\n")[2]
    return is_json(last) and "end" in json.loads(last)


def _data_file(entry: dict[str, Any]) -> DataFile:
    partition = dict(entry.get("partitionValues") or {})
    deleted = entry.get("deletionVector", {}).get("pathOrInlineDv")
    millis = entry.get("modificationTime", 0)
    return DataFile(
        entry["path"], entry["size"], partition, entry.get("root"), None, deleted, millis, entry.get("crc32c")
    )


def _commit(entry: dict[str, Any]) -> Commit:
    return Commit(
        version=entry["version"],
        time=datetime.fromisoformat(entry["time"]),
        operation=entry["operation"],
        author=entry.get("author"),
        added=entry["added"],
        removed=entry["removed"],
        data_change=entry["dataChange"],
        replaced=entry.get("replaced", 0),
        merge_key=tuple(entry["mergeKey"]) if "mergeKey" in entry else None,
    )
