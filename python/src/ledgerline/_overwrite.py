"""Replaces rows. Whole partitions are swapped here. Any other condition may cut a file, which is a worker's job."""

import contextlib
import dataclasses
import json
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from . import _log, _statement
from ._condition import Condition
from ._new_files import NewFiles, lay_out, require_partition_columns
from ._rewrite import KNOWS_VECTORS, Prepared, Preparer, abandon
from ._routes import TableRoutes, target
from ._schema import Column, columns_of, find
from ._transport import Request, is_json
from ._values import value_of
from ._vectors import deleted_mask
from .errors import BadRequestError, BusyError, LedgerlineError, OutcomeUnknownError
from .records import DataFile
from .scan import Scan

# Longer than an opening waits for packing's turn to end.
_OPENING_SECONDS = 50


@contextlib.contextmanager
def overwrite(
    routes: TableRoutes,
    table: dict[str, Any],
    rows: pa.Table,
    where: str | None,
    author: str | None,
    scan: Callable[..., Scan],
) -> Iterator[Preparer]:
    require_partition_columns(rows, table)
    partitions = _Partitions.chosen_by(where, table)
    if partitions is None:
        assert where is not None
        with _statement.overwrite(routes, table, rows, where, author) as prepare:
            yield prepare
        return
    laid_out = lay_out(rows, table)
    meets = partitions.have([file.partition_values for file in laid_out])
    if strays := sum(file.rows.num_rows for file, is_met in zip(laid_out, meets, strict=True) if not is_met):
        raise BadRequestError(
            f"The condition is false or null for {strays} of the new rows, so a repeat of this overwrite would double"
            " them. Nothing was written."
        )
    files = NewFiles(laid_out, table, routes.now_millis())

    def swap() -> Prepared:
        opening = json.dumps({"where": where, "tasks": 1, "operation": "overwrite", "author": author}).encode()
        merge = _send(routes, Request("POST", "/merges", opening, is_write=True, wait_seconds=_OPENING_SECONDS))
        try:
            planned = _log.plan(routes, where, merge["readVersion"], [], knows_vectors=True)
            chosen = partitions.have([file.partition_values for file in planned])
            old = [file for file, is_chosen in zip(planned, chosen, strict=True) if is_chosen]
            deleted = _rows_in(old)
            if deleted is None:
                read = scan(where, merge["readVersion"], columns=[table["schema"][0]["name"]])
                deleted = sum(batch.num_rows for batch in read.to_batches())
            removes = "".join(json.dumps({"remove": {"path": file.path}}) + "\n" for file in old).encode()
            route = target(f"/merges/{merge['id']}/tasks/0/result", schemaVersion=table["version"])
            _send(routes, Request("PUT", route, files.actions() + removes, KNOWS_VECTORS))
        except LedgerlineError:
            abandon(routes, merge["id"])
            raise
        return Prepared(merge["id"], merge["readVersion"], False, rows.num_rows, 0, deleted, files.keep)

    yield swap


class _Partitions:
    """Those that a condition chooses."""

    def __init__(self, condition: Condition | None, columns: Sequence[Column]) -> None:
        self._condition = condition
        self._columns = columns

    @classmethod
    def chosen_by(cls, where: str | None, table: dict[str, Any]) -> "_Partitions | None":
        """None unless partition values decide it. DuckDB compares a float with a literal in its own way."""
        if where is None:
            return cls(None, [])
        partition_columns = [find(columns_of(table), name) for name in table["partitionBy"]]
        exact = [column for column in partition_columns if column.kind not in ("float", "double")]
        try:
            condition = Condition(where, exact)
        except BadRequestError:
            return None
        return cls(condition, [column for column in exact if column.name in condition.column_names])

    def have(self, partitions: Sequence[dict[str, str | None]]) -> list[bool]:
        if self._condition is None or not partitions:
            return [True] * len(partitions)
        texts = [{name.lower(): text for name, text in each.items()} for each in partitions]
        values = pa.table(
            {column.name: _values_of(column, texts) for column in self._columns} | {"": pa.nulls(len(texts))}
        )
        return [bool(is_met) for is_met in self._condition.matches(values).to_pylist()]


def _values_of(column: Column, partitions: Sequence[dict[str, str | None]]) -> pa.Array:
    texts = pa.array([each.get(column.name.lower()) for each in partitions], pa.string()).dictionary_encode()
    kind = column.arrow_type()
    try:
        return pa.array([value_of(text, kind) for text in texts.dictionary.to_pylist()], kind).take(texts.indices)
    except ValueError as misfit:
        raise BadRequestError(f"A file's partition value '{column.name}' cannot be read: {misfit}.") from None


def _rows_in(files: Sequence[DataFile]) -> int | None:
    """None if the log does not tell."""
    total = 0
    for file in files:
        rows = json.loads(file.stats or "{}").get("numRecords")
        if rows is None:
            return None
        total += rows - (pc.sum(deleted_mask(file.deletion_vector, rows)).as_py() if file.deletion_vector else 0)
    return total


def _send(routes: TableRoutes, request: Request) -> dict[str, Any]:
    try:
        return dict(routes.send(dataclasses.replace(request, is_whole=is_json)).json())
    except OutcomeUnknownError as unsure:
        raise BusyError(f"The overwrite could not begin. Nothing was written. {unsure.__cause__}") from unsure
