"""Has a worker prepare a change of rows, with the code of the command of that name."""

import contextlib
import dataclasses
import json
import re
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from ._conform import decoded, to_stored
from ._folder import Folder, open_folder, store_errors
from ._new_files import write_note
from ._rewrite import Prepared, Preparer
from ._routes import TableRoutes
from ._schema import Column, columns_of, find, revision_of
from ._transport import Reply, Request, is_json
from .errors import BY_CODE, BadRequestError, ConflictError, InternalError, NoWorkerError, SchemaError

_STAGINGS = 5
_WORD = re.compile(r"""'(?:[^']|'')*'|--.*|/\*(?s:.*?)\*/|"((?:[^"]|"")*)"|([\w$\x80-\U0010ffff]+)""")
"""In SQL: a text, a comment, a quoted name or a bare one."""


@contextlib.contextmanager
def delete(routes: TableRoutes, table: dict[str, Any], where: str, author: str | None) -> Iterator[Preparer]:
    yield lambda: _prepare(routes, table, operation="delete", where=where, author=author)


@contextlib.contextmanager
def update(
    routes: TableRoutes, table: dict[str, Any], values: Mapping[str, str], where: str, author: str | None
) -> Iterator[Preparer]:
    whole = {column.name.lower() for column in columns_of(table)}
    assignments = [
        {"path": [name] if name.lower() in whole else name.split("."), "value": value} for name, value in values.items()
    ]
    yield lambda: _prepare(routes, table, operation="update", set=assignments, where=where, author=author)


@contextlib.contextmanager
def overwrite(
    routes: TableRoutes, table: dict[str, Any], rows: pa.Table, where: str, read_version: int | None, author: str | None
) -> Iterator[Preparer]:
    columns = [_as_shown(column) for column in columns_of(table)]
    change = {"operation": "overwrite", "where": where, "readVersion": read_version, "author": author}
    with _staged(routes, table, to_stored(rows, columns), **change) as prepare:
        yield prepare


@contextlib.contextmanager
def merge(
    routes: TableRoutes,
    table: dict[str, Any],
    rows: pa.Table,
    uneven: Mapping[str, str],
    clauses: dict[str, Any],
    author: str | None,
) -> Iterator[Preparer]:
    """`uneven` is what `uneven_dicts` has found."""
    columns = columns_of(table)
    given = {name.lower() for name in rows.column_names}
    for key in clauses["on"]:
        if find(columns, key).name.lower() not in given:
            raise SchemaError(f"The rows lack the key column '{key}'.")
    known = {column.name.lower() for column in columns}
    for name, path in uneven.items():
        if name.lower() in known:
            raise SchemaError(
                f"Some rows give '{path}' and others leave it out, which Arrow would take for a null. Give it in every"
                " row, merge rows with the same fields together, or use 'ledgerline merge' with JSON Lines."
            )
    # A column that only the rows have is for the clauses. One that they do not name is refused as in an append.
    named = _names_in(sql for sql in clauses.values() if isinstance(sql, str)) | {*map(str.lower, clauses["newestBy"])}
    own = [name for name in rows.column_names if name.lower() in named - known]
    shared = rows.drop_columns(own)
    source_rows = to_stored(shared, _given_among(columns, shared.schema))
    for name in own:
        plain = [decoded(chunk) for chunk in rows[name].chunks or [rows[name].combine_chunks()]]
        source_rows = source_rows.append_column(name, pa.chunked_array(plain))
    order: list[str] = []
    for name in clauses["newestBy"]:
        if (places := _places_in_order(rows, name)) is not None:
            order.append(f"ledgerline order {len(order)}")
            source_rows = source_rows.append_column(order[-1], places)
        order.append(name)
    change = clauses | {"operation": "merge", "newestBy": order, "author": author}
    with _staged(routes, table, source_rows, **change) as prepare:
        yield prepare


def _names_in(conditions: Iterable[str]) -> set[str]:
    words = (word for sql in conditions for word in _WORD.finditer(sql))
    return {(word[2] or word[1].replace('""', '"')).lower() for word in words if word[1] or word[2]}


def _places_in_order(rows: pa.Table, name: str) -> pa.ChunkedArray | None:
    """Of an ordered category, whose order Parquet does not keep. None for any other column."""
    column = next((rows[each] for each in rows.column_names if each.lower() == name.lower()), None)
    if column is None or not (pa.types.is_dictionary(column.type) and column.type.ordered):
        return None
    chunks = [chunk for chunk in column.chunks if len(chunk)]
    if any(not chunk.dictionary.equals(chunks[0].dictionary) for chunk in chunks):
        raise SchemaError(f"The parts of '{name}' have different ordered categories. Give them all the same.")
    return pa.chunked_array([chunk.indices.cast(pa.int64()) for chunk in chunks], pa.int64())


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
                    return _prepare(routes, table, source=source, **change)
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


def _prepare(routes: TableRoutes, table: dict[str, Any], **change: object) -> Prepared:
    """The statement means the columns of that description."""
    body = json.dumps(change | {"schemaRevision": revision_of(table)}, ensure_ascii=False).encode()
    outcome = routes.send(Request("POST", "/statements", body, is_whole=is_json, is_declined=_lacks_workers)).json()
    if "code" in outcome:
        kind = NoWorkerError if outcome.get("lacksWorkers") else BY_CODE.get(outcome["code"], InternalError)
        raise kind(outcome["detail"])
    return Prepared(*(outcome[key] for key in ("merge", "readVersion", "byRow", "inserted", "updated", "deleted")))


def _lacks_workers(reply: Reply) -> bool:
    return bool(reply.json().get("lacksWorkers"))
