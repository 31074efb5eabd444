"""The rows of one version that match a condition."""

import tempfile
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from . import _data_file, _log
from ._condition import Condition
from ._routes import TableRoutes
from ._schema import arrow_schema, columns_of, find
from .errors import BadRequestError
from .records import DataFile

if TYPE_CHECKING:
    import pyarrow.dataset as ds

_FILES_AHEAD = 8


class Scan:
    """Comes from `Table.scan`, planned already. Every way to read it gives the same rows, in no promised order."""

    def __init__(
        self, routes: TableRoutes, where: str | None, table: dict[str, Any], columns: Sequence[str] | None
    ) -> None:
        known = columns_of(table)
        shown = known if columns is None else [find(known, name) for name in columns]
        if not shown or len({column.name for column in shown}) < len(shown):
            raise BadRequestError("'columns' must name at least one column, and none twice.")
        self.version: int = table["version"]
        self.schema: pa.Schema = arrow_schema(shown)
        # The coordinator judges the condition first, so that only a valid one is parsed here.
        self.files: list[DataFile] = _log.plan(routes, where, self.version, knows_vectors=True)
        self._condition = Condition(where, known) if where and where.strip() else None
        needed = {*self.schema.names, *(self._condition.column_names if self._condition else ())}
        self._columns = [column for column in known if column.name in needed]
        self._location: str = table["location"]
        self._partition_by: list[str] = table["partitionBy"]

    def to_table(self) -> pa.Table:
        return pa.Table.from_batches(self.to_batches(), self.schema)

    def to_dataset(self) -> "ds.Dataset":
        """For DuckDB, Polars and pandas. The rows are read now, into a temporary file that goes with the dataset."""
        import pyarrow.dataset as ds  # It is slow to load.

        # A lazy dataset would have Arrow's threads call Python, which hangs the process at its exit after a LIMIT.
        with tempfile.NamedTemporaryFile(prefix="ledgerline-") as spool:
            with pa.ipc.new_file(spool.name, self.schema) as writer:
                for batch in self.to_batches():
                    writer.write_batch(batch)
            return ds.dataset(pa.ipc.open_file(pa.memory_map(spool.name)).read_all())

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        """Holds only a few files in memory at a time."""
        with ThreadPoolExecutor(_FILES_AHEAD) as threads:
            reads: deque[Future[pa.Table]] = deque()
            for file in self.files:
                reads.append(threads.submit(self._read, file))
                if len(reads) == _FILES_AHEAD:
                    yield from reads.popleft().result().to_batches()
            while reads:
                yield from reads.popleft().result().to_batches()

    def _read(self, file: DataFile) -> pa.Table:
        rows = _data_file.read(file, self._location, self._columns, self._partition_by)
        shown = rows.select(self.schema.names)
        return shown.filter(self._condition.matches(rows)) if self._condition else shown
