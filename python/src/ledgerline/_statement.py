"""Has a worker prepare a change of rows, with the code of the command of that name."""

import contextlib
import dataclasses
import json
import uuid
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from ._conform import to_stored
from ._folder import Folder, open_folder, store_errors
from ._new_files import write_note
from ._rewrite import Prepared, Preparer
from ._routes import TableRoutes
from ._schema import Column, columns_of, find
from ._transport import Reply, Request, is_json
from .errors import BY_CODE, BadRequestError, ConflictError, InternalError, NoWorkerError, SchemaError

_STAGINGS = 5


@contextlib.contextmanager
def delete(routes: TableRoutes, where: str, author: str | None) -> Iterator[Preparer]:
    yield lambda: _prepare(routes, operation="delete", where=where, author=author)


@contextlib.contextmanager
def update(
    routes: TableRoutes, table: dict[str, Any], values: Mapping[str, str], where: str, author: str | None
) -> Iterator[Preparer]:
    whole = {column.name.lower() for column in columns_of(table)}
    assignments = [
        {"path": [name] if name.lower() in whole else name.split("."), "value": value} for name, value in values.items()
    ]
    yield lambda: _prepare(routes, operation="update", set=assignments, where=where, author=author)


@contextlib.contextmanager
def overwrite(
    routes: TableRoutes, table: dict[str, Any], rows: pa.Table, where: str, author: str | None
) -> Iterator[Preparer]:
    columns = [_as_shown(column) for column in columns_of(table)]
    with _staged(routes, table, to_stored(rows, columns), operation="overwrite", where=where, author=author) as prepare:
        yield prepare


@contextlib.contextmanager
def merge(
    routes: TableRoutes, table: dict[str, Any], rows: pa.Table, clauses: dict[str, Any], author: str | None
) -> Iterator[Preparer]:
    columns = columns_of(table)
    given = {name.lower() for name in rows.column_names}
    for key in clauses["on"]:
        if find(columns, key).name.lower() not in given:
            raise SchemaError(f"The rows lack the key column '{key}'.")
    # A column that only the rows have is for the clauses. One that they cannot mean is refused as in an append.
    words = " ".join([*clauses["newestBy"], *(sql for sql in clauses.values() if isinstance(sql, str))]).lower()
    known = {column.name.lower() for column in columns}
    own = [name for name in rows.column_names if name.lower() not in known and name.lower().replace('"', '""') in words]
    shared = rows.drop_columns(own)
    source_rows = to_stored(shared, _given_among(columns, shared.schema))
    for name in own:
        source_rows = source_rows.append_column(name, rows[name])
    with _staged(routes, table, source_rows, operation="merge", author=author, **clauses) as prepare:
        yield prepare


def _as_shown(column: Column) -> Column:
    children = [_as_shown(child) for child in column.children]
    return dataclasses.replace(column, physical_name=column.name, children=children)


def _given_among(columns: Sequence[Column], fields: pa.Schema | pa.StructType) -> list[Column]:
    """A field that the rows leave out keeps its value. The worker refuses nulls, since a row to delete may have any."""
    kinds = {each.name.lower(): each.type for each in fields}
    given = []
    for column in (_as_shown(each) for each in columns if each.name.lower() in kinds):
        kind = kinds[column.name.lower()]
        is_struct = column.kind == "struct" and pa.types.is_struct(kind)
        children = _given_among(column.children, kind) if is_struct else column.children
        given.append(dataclasses.replace(column, nullable=True, children=children))
    return given


@contextlib.contextmanager
def _staged(routes: TableRoutes, table: dict[str, Any], rows: pa.Table, **change: object) -> Iterator[Preparer]:
    """Rows that an erasure deletes while they wait are staged again, and count as coming after it."""
    sink = pa.BufferOutputStream()
    try:
        pq.write_table(rows, sink, write_statistics=False, write_page_checksum=True)
    except pa.ArrowNotImplementedError as misfit:
        raise SchemaError(f"The rows cannot be written as Parquet: {misfit}") from misfit
    content, folder = sink.getvalue(), open_folder(table["location"])
    with contextlib.ExitStack() as sources:
        source = sources.enter_context(_stored(routes, table, folder, content))

        def prepare() -> Prepared:
            nonlocal source
            for _ in range(_STAGINGS):
                try:
                    return _prepare(routes, source=source, **change)
                except BadRequestError:
                    with store_errors(table["location"]):
                        if folder.exists(source):
                            raise
                source = sources.enter_context(_stored(routes, table, folder, content))
            raise ConflictError(f"The staged rows were deleted {_STAGINGS} times, as by erasures. Nothing was written.")

        yield prepare


@contextlib.contextmanager
def _stored(routes: TableRoutes, table: dict[str, Any], folder: Folder, content: pa.Buffer) -> Iterator[str]:
    """If this process dies, the note lets vacuum find the file."""
    name = f"_staging/source-{uuid.uuid4()}.parquet"
    with store_errors(table["location"]):
        note = write_note(folder, table["id"], [name], routes.now_millis())
        folder.create(name, content.to_pybytes())
    try:
        yield name
    finally:
        with contextlib.suppress(OSError):
            with contextlib.suppress(FileNotFoundError):
                folder.delete(name)
            folder.delete(note)


def _prepare(routes: TableRoutes, **change: object) -> Prepared:
    body = json.dumps(change, ensure_ascii=False).encode()
    outcome = routes.send(Request("POST", "/statements", body, is_whole=is_json, is_declined=_lacks_workers)).json()
    if "code" in outcome:
        kind = NoWorkerError if outcome.get("lacksWorkers") else BY_CODE.get(outcome["code"], InternalError)
        raise kind(outcome["detail"])
    return Prepared(*(outcome[key] for key in ("merge", "readVersion", "byRow", "inserted", "updated", "deleted")))


def _lacks_workers(reply: Reply) -> bool:
    return bool(reply.json().get("lacksWorkers"))
