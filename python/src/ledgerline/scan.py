"""The rows of one version that match a condition."""

import functools
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

import pyarrow as pa

from ._condition import Condition
from ._plan import Plan
from ._reader import Reader
from ._schema import arrow_schema, columns_of, find
from .errors import BadRequestError, TooLargeError
from .records import DataFile

if TYPE_CHECKING:
    import polars as pl
    import pyarrow.dataset as ds


class Scan:
    """Comes from `Table.scan`. Every way to read it gives the same rows, in no promised order. It can be pickled."""

    def __init__(self, plan: Plan, columns: Sequence[str] | None) -> None:
        known = columns_of(plan.table)
        shown = known if columns is None else [find(known, name) for name in columns]
        if not shown or len({column.name for column in shown}) < len(shown):
            raise BadRequestError("'columns' must name at least one column, and none twice.")
        self.version: int = plan.table["version"]
        self.schema: pa.Schema = arrow_schema(shown)
        self._plan = plan
        # The coordinator has judged the condition, so only a valid one is parsed here.
        self._reader = Reader(plan.table, known, shown, Condition(plan.where, known) if plan.where else None)

    def __reduce__(self) -> tuple[object, ...]:
        return Scan, (self._plan, self.schema.names)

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
            # It may be past a limit on conditions. The caller tests each row anyway.
            with suppress(BadRequestError, TooLargeError):
                return Scan(self._plan.narrowed(where), names)
        return Scan(self._plan, names)

    def _cheapest_column(self) -> str:
        partitions = [name for name in self._plan.table["partitionBy"] if name in self.schema.names]
        return str([*partitions, *self.schema.names][0])
