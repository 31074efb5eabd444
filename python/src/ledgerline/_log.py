"""Reads plans, history and changes. A reply that lacks its end is asked for again, and never used."""

import json
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Any

import pyarrow as pa

from ._routes import TableRoutes, target
from ._transport import Request, is_json
from .records import Change, Commit, DataFile

_ARROW = {"Accept": "application/vnd.ledgerline.plan+arrow"}
_KNOWS_CHECKSUMS = {"Ledgerline-Features": "checksums"}
_KNOWS_VECTORS = {"Ledgerline-Features": "deletion-vectors,checksums"}
_END_OF_ARROW = b"\xff\xff\xff\xff\x00\x00\x00\x00"
_VERSIONS_PER_REPLY = 100


def plan(
    routes: TableRoutes,
    where: str | None,
    version: int,
    stats_columns: Sequence[str] | None = None,
    *,
    knows_vectors: bool,
) -> list[DataFile]:
    return _planned(routes, plan_request(knows_vectors, where=where, version=version, statsColumns=stats_columns))


def plan_request(knows_vectors: bool, **fields: object) -> Request:
    headers = _ARROW | (_KNOWS_VECTORS if knows_vectors else _KNOWS_CHECKSUMS)
    return Request("POST", "/files", json_of(**fields), headers, is_whole=is_whole_plan)


def json_of(**fields: object) -> bytes:
    return json.dumps({name: value for name, value in fields.items() if value is not None}, default=list).encode()


def ended(routes: TableRoutes, version: int) -> list[DataFile]:
    """The entries that a version removed or replaced."""
    route = f"/commits/{version}/ended"
    return _planned(routes, Request("GET", route, headers=_ARROW | _KNOWS_VECTORS, is_whole=is_whole_plan))


def is_whole_plan(body: bytes) -> bool:
    return body.endswith(_END_OF_ARROW)


def _planned(routes: TableRoutes, request: Request) -> list[DataFile]:
    return list(files_of(routes.send(request).body))


def files_of(plan: bytes) -> Iterator[DataFile]:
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
