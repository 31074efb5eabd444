"""One table."""

import json
from collections.abc import Iterator, Mapping, Sequence
from datetime import datetime

import pyarrow as pa

from . import _append, _arguments, _log, _overwrite, _statement
from ._changed_rows import ChangedRows
from ._comments import comments_in
from ._input import as_arrow
from ._plan import Plan
from ._rewrite import rewrite
from ._routes import TableRoutes
from ._schema import arrow_schema, columns_of
from ._transport import Request, is_json
from .errors import BadRequestError
from .records import Appended, Change, Changed, Commit, DataFile
from .scan import Scan


class Table:
    """Comes from `Client.table`. Threads may share it, and it can be pickled.

    Once the table is dropped, calls raise NotFoundError.
    """

    def __init__(self, name: str, routes: TableRoutes) -> None:
        self.name = name
        self._routes = routes

    def version(self) -> int:
        return int(self._routes.describe()["version"])

    def schema(self) -> pa.Schema:
        return arrow_schema(columns_of(self._routes.describe()))

    def comment(self) -> str | None:
        text: str | None = self._routes.describe().get("properties", {}).get("comment")
        return text

    def column_comments(self) -> dict[str, str]:
        """Of the columns that have one. A struct's field is `box.width`."""
        return comments_in(self._routes.describe()["schema"])

    def set_comment(self, text: str | None, column: str | None = None) -> int:
        """Of the table, or of one column. None removes it. Returns the version."""
        if not isinstance(column, str | None):
            raise BadRequestError(f"'column' must be text, not {type(column).__name__}.")
        text = _arguments.comment(text)
        change = {"properties": {"comment": text}} if column is None else {"comments": {column: text}}
        request = Request("PATCH", "", json.dumps(change).encode(), is_write=True, is_whole=is_json)
        return int(self._routes.send(request).json()["version"])

    def append(
        self, rows: object, *, app: str | None = None, epoch: int | None = None, author: str | None = None
    ) -> Appended:
        """Commits an Arrow table, or a DataFrame of pandas or Polars, exactly once. Returns the version.

        With `app` and `epoch`, nothing changes if that app has committed this epoch or a later one, and the result is
        `skipped`. The version is then the table's newest, as it is when there are no rows.
        """
        _arguments.require_writer(app, epoch, author)
        return _append.append(self._routes, as_arrow(rows), {"app": app, "epoch": epoch, "author": author})

    def overwrite(
        self,
        rows: object,
        where: str | None = None,
        *,
        app: str | None = None,
        epoch: int | None = None,
        author: str | None = None,
    ) -> Changed:
        """Replaces the rows that meet `where`, or all. Each new row must meet it.

        It needs a worker unless `where` only compares partition columns with literals.
        """
        _arguments.require_writer(app, epoch, author)
        new, where = as_arrow(rows), _arguments.optional_sql("where", where)
        return rewrite(
            self._routes,
            lambda table: _overwrite.overwrite(self._routes, table, new, where, author, self.scan),
            app,
            epoch,
        )

    def merge(
        self,
        rows: object,
        on: str | Sequence[str],
        *,
        update_if: str | None = None,
        delete_if: str | None = None,
        insert_if: str | None = None,
        newest_by: str | Sequence[str] | None = None,
        app: str | None = None,
        epoch: int | None = None,
        author: str | None = None,
    ) -> Changed:
        """Updates the rows whose key is among `rows`, and inserts the others, as the command does. It needs a worker.

        The conditions are in DuckDB's SQL, over `source.COLUMN` and `target.COLUMN`.
        """
        _arguments.require_writer(app, epoch, author)
        clauses = {
            "on": _arguments.names("on", on),
            "updateIf": _arguments.optional_sql("update_if", update_if),
            "deleteIf": _arguments.optional_sql("delete_if", delete_if),
            "insertIf": _arguments.optional_sql("insert_if", insert_if),
            "newestBy": [] if newest_by is None else _arguments.names("newest_by", newest_by),
        }
        if not clauses["on"]:
            raise BadRequestError("Name at least one key column in 'on'.")
        new = as_arrow(rows)
        return rewrite(
            self._routes, lambda table: _statement.merge(self._routes, table, new, clauses, author), app, epoch
        )

    def update(
        self,
        values: Mapping[str, str],
        where: str,
        *,
        app: str | None = None,
        epoch: int | None = None,
        author: str | None = None,
    ) -> Changed:
        """Sets columns, or structs' fields such as `box.width`, to expressions in DuckDB's SQL. It needs a worker."""
        _arguments.require_writer(app, epoch, author)
        values, where = _arguments.assignments(values), _arguments.sql("where", where)
        return rewrite(
            self._routes, lambda table: _statement.update(self._routes, table, values, where, author), app, epoch
        )

    def delete(
        self, where: str, *, app: str | None = None, epoch: int | None = None, author: str | None = None
    ) -> Changed:
        """Deletes the rows for which a condition in DuckDB's SQL is true. It needs a worker."""
        _arguments.require_writer(app, epoch, author)
        where = _arguments.sql("where", where)
        return rewrite(self._routes, lambda _: _statement.delete(self._routes, where, author), app, epoch)

    def scan(
        self,
        where: str | None = None,
        version: int | None = None,
        *,
        columns: Sequence[str] | None = None,
        tag: str | None = None,
        timestamp: str | datetime | None = None,
    ) -> Scan:
        """A read of the rows that match a SQL condition, at the newest version unless one is given in some way."""
        return Scan(Plan.of(self._routes, where, version, tag, timestamp), columns)

    def files(
        self,
        where: str | None = None,
        version: int | None = None,
        *,
        stats_columns: Sequence[str] | None = None,
        deletion_vectors: bool = False,
    ) -> list[DataFile]:
        """The files that may match. With `stats_columns`, each has `numRecords` and those columns' statistics.

        With `deletion_vectors`, the caller undertakes to skip the rows in each file's. Tables that use them need it.
        """
        return _log.plan(
            self._routes,
            where,
            self.version() if version is None else version,
            stats_columns,
            knows_vectors=deletion_vectors,
        )

    def history(self, limit: int = 100, *, before: int | None = None) -> list[Commit]:
        """Up to 1,000 versions, newest first."""
        return _log.history(self._routes, limit, before)

    def tags(self) -> dict[str, int]:
        """The tagged versions, which can be given to `scan`."""
        return _log.tags(self._routes)

    def changes(self, after: int, *, wait_seconds: int = 0, deletion_vectors: bool = False) -> Iterator[Change]:
        """The versions from `after` + 1 to the newest. If there is none yet, waits for one, for 60 s at most."""
        return _log.changes(self._routes, after, wait_seconds, deletion_vectors)

    def changed_rows(self, after: int, until: int | None = None) -> pa.RecordBatchReader:
        """The rows that the versions after `after` inserted, updated and deleted, up to `until` or the newest.

        They come in the order of versions, with `_change_type`, `_commit_version` and `_commit_timestamp`.
        """
        return ChangedRows(self._routes, after, until).reader()
