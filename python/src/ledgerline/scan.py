"""The rows of one version that match a condition."""

import functools
from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from ._condition import Condition
from ._log import Plan
from ._reader import Reader
from ._routes import TableRoutes
from ._schema import arrow_schema, columns_of, find
from .errors import BadRequestError, TooLargeError
from .records import DataFile

if TYPE_CHECKING:
    import polars as pl
    import pyarrow.dataset as ds

_FEW_FILES = 1000
"""A larger table that is scanned without a condition is planned only when it is read: a filter may yet follow."""


class Scan:
    """Comes from `Table.scan`. Every way to read it gives the same rows, in no promised order. It can be pickled."""

    def __init__(
        self,
        routes: TableRoutes,
        where: str | None,
        table: dict[str, Any],
        columns: Sequence[str] | None,
        plan: Plan | None = None,
    ) -> None:
        known = columns_of(table)
        shown = known if columns is None else [find(known, name) for name in columns]
        if not shown or len({column.name for column in shown}) < len(shown):
            raise BadRequestError("'columns' must name at least one column, and none twice.")
        if where is not None and not isinstance(where, str):
            raise BadRequestError(
                f"'where' must be SQL, such as \"id = 7\", and not {type(where).__name__}. Give an expression to"
                " to_dataset().to_table(filter=) or to_polars().filter(), which prune as well."
            )
        self.version: int = table["version"]
        self.schema: pa.Schema = arrow_schema(shown)
        self._routes, self._table = routes, table
        self._where = where if where and where.strip() else None
        self._plan = plan or Plan(routes, self._where, self.version)
        # The coordinator judges the condition first, so that only a valid one is parsed here.
        if self._where or table["liveFiles"] <= _FEW_FILES:
            self._plan.start()
        self._reader = Reader(table, known, shown, Condition(self._where, known) if self._where else None)

    def __reduce__(self) -> tuple[object, ...]:
        return Scan, (self._routes, self._where, self._table, self.schema.names, self._plan)

    @functools.cached_property
    def files(self) -> list[DataFile]:
        """Those that may hold matching rows. Reading the scan never needs the whole list."""
        return list(self._plan)

    def to_table(self) -> pa.Table:
        return pa.concat_tables([self.schema.empty_table(), *self._tables(wants_all=True)])

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        """Holds only a few row groups in memory at a time."""
        return (batch for rows in self._tables(wants_all=False) for batch in rows.to_batches())

    def to_polars(self) -> "pl.LazyFrame":
        """A query's filters and columns prune what is read."""
        from ._polars import lazy_frame  # The package does not depend on Polars.

        return lazy_frame(self)

    def to_dataset(self) -> "ds.Dataset":
        """For DuckDB and pyarrow. A query's filters and columns prune what is read."""
        from ._dataset import ScanDataset  # It is slow to load.

        return ScanDataset(self)

    def _tables(self, *, wants_all: bool) -> Iterator[pa.Table]:
        return self._reader.read(self._plan, wants_all=wants_all)

    def _narrowed(self, where: str | None, columns: Sequence[str]) -> "Scan":
        """With at least these columns, and perhaps only the rows that also meet `where`."""
        names = list(dict.fromkeys(columns)) or [self._cheapest_column()]
        if where:
            try:
                return Scan(self._routes, f"({self._where}) AND {where}" if self._where else where, self._table, names)
            except (BadRequestError, TooLargeError):
                pass  # It is past a limit on conditions. The caller tests each row anyway.
        return Scan(self._routes, self._where, self._table, names, self._plan)

    def _cheapest_column(self) -> str:
        partitions = [name for name in self._table["partitionBy"] if name in self.schema.names]
        return str([*partitions, *self.schema.names][0])
