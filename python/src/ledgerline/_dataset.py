"""A scan as a dataset of pyarrow. DuckDB and Polars call its methods with their columns and filters."""

import functools
import sys
import tempfile
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.dataset as ds
from pyarrow import fs

from ._engine_filters import Meaning, RowFilter, as_arrow_means, as_duckdb_means, as_polars_means

if TYPE_CHECKING:
    from .scan import Scan


class _ScannerMethod:
    """DuckDB looks `scanner` up in a dataset's class, and pyarrow's users in the dataset."""

    def __get__(self, dataset: "ScanDataset | None", owner: type) -> Callable[..., Any]:
        return _scanner_for_duckdb if dataset is None else dataset._any_scanner


class ScanDataset(ds.FileSystemDataset):  # type: ignore[misc]
    """Arrow's own code, as in a join, cannot call these methods. It finds one file, which is made when it is opened."""

    scanner = _ScannerMethod()

    def __init__(self, scan: "Scan", own: ds.Expression | None = None) -> None:
        spool, form = fs.PyFileSystem(_Spool(scan)), ds.IpcFileFormat()
        super().__init__([form.make_fragment("rows", spool)], scan.schema, form, spool)
        self._scan, self._own = scan, own
        if own is not None:
            self._scan_options = {"filter": own}

    def __reduce__(self) -> tuple[object, ...]:
        return ScanDataset, (self._scan, self._own)

    def __copy__(self) -> "ScanDataset":
        return ScanDataset(self._scan, self._own)

    def filter(self, expression: ds.Expression) -> "ScanDataset":
        if not isinstance(expression, ds.Expression):
            raise TypeError(f"The filter must be an expression of pyarrow, not {type(expression).__name__}.")
        return ScanDataset(self._scan, expression if self._own is None else self._own & expression)

    def _any_scanner(self, columns: Any = None, *others: Any, **options: Any) -> Any:
        """`write_dataset` names no columns, and takes only Arrow's own scanner."""
        return (super().scanner if columns is None else self._scanner)(columns, *others, **options)

    def _scanner(
        self, columns: Any = None, filter: Any = None, *others: Any, meaning: Meaning = as_arrow_means, **options: Any
    ) -> Any:
        if others or not (columns is None or isinstance(columns, list) and {*columns} <= {*self.schema.names}):
            return super().scanner(columns, filter, *others, **options)
        in_full = functools.partial(super().scanner, columns, filter, **options)
        names = self.schema.names if columns is None else columns
        filters = [] if self._own is None else [as_arrow_means(self._own, self.schema, names)]
        filters += [] if filter is None else [meaning(filter, self.schema, names)]
        return _Scanner(self._scan, names, filters, options.get("batch_size"), in_full)

    def to_batches(self, *arguments: Any, **options: Any) -> Iterator[pa.RecordBatch]:
        return iter(self._scanner(*arguments, meaning=_callers_meaning(), **options).to_batches())

    def to_table(self, *arguments: Any, **options: Any) -> pa.Table:
        return self._scanner(*arguments, meaning=_callers_meaning(), **options).to_table()

    def head(self, num_rows: int, *arguments: Any, **options: Any) -> pa.Table:
        return self._scanner(*arguments, meaning=_callers_meaning(), **options).head(num_rows)

    def count_rows(self, filter: Any = None, *others: Any, **options: Any) -> int:
        return int(self._scanner([], filter, *others, **options).count_rows())


def _callers_meaning() -> Meaning:
    """For a method of the dataset. Only its caller tells a filter of Polars from the same one of pyarrow."""
    caller = sys._getframe(1).f_back
    is_polars = caller and caller.f_globals.get("__name__", "").startswith("polars.")
    return as_polars_means if is_polars else as_arrow_means


class _Scanner:
    """Reads on its caller's thread. If Arrow's threads called Python, the process would hang at exit after a LIMIT."""

    def __init__(
        self, scan: "Scan", names: list[str], filters: list[RowFilter], batch_rows: int | None, in_full: Any
    ) -> None:
        self._scan, self._names, self._filters = scan, names, filters
        self._batch_rows, self._in_full = batch_rows, in_full
        self.projected_schema = pa.schema([scan.schema.field(name) for name in self._names])

    def __getattr__(self, name: str) -> Any:
        return getattr(self._in_full(), name)

    def to_batches(self) -> Iterator[pa.RecordBatch]:
        return self._batches(wants_all=False)

    def to_reader(self) -> pa.RecordBatchReader:
        return pa.RecordBatchReader.from_batches(self.projected_schema, self.to_batches())

    def to_table(self) -> pa.Table:
        return pa.Table.from_batches(self._batches(wants_all=True), self.projected_schema)

    def count_rows(self) -> int:
        return sum(batch.num_rows for batch in self._batches(wants_all=True))

    def head(self, num_rows: int) -> pa.Table:
        taken = []
        for batch in self.to_batches():
            taken.append(batch[:num_rows])
            if (num_rows := num_rows - batch.num_rows) <= 0:
                break
        return pa.Table.from_batches(taken, self.projected_schema)

    def _batches(self, *, wants_all: bool) -> Iterator[pa.RecordBatch]:
        where = " AND ".join(each.implied for each in self._filters if each.implied)
        needed = {*self._names, *(name for each in self._filters for name in each.names)}
        # In the scan's order, since a filter may name a column by its place.
        names = [name for name in self._scan.schema.names if name in needed]
        for rows in self._scan._narrowed(where, names)._tables(wants_all=wants_all):
            for each in self._filters:
                rows = each.apply(rows)
            yield from rows.select(self._names).to_batches(self._batch_rows)


class _Spool(fs.FSSpecHandler):  # type: ignore[misc]
    """A file system whose one file holds all of a scan's rows."""

    def __init__(self, scan: "Scan") -> None:
        self.fs = scan
        self._rows: pa.Buffer | None = None

    def get_type_name(self) -> str:
        return "ledgerline"

    def open_input_file(self, path: str) -> pa.NativeFile:
        if self._rows is None:
            with tempfile.NamedTemporaryFile(prefix="ledgerline-") as spool:
                with pa.ipc.new_file(spool.name, self.fs.schema) as writer:
                    for batch in self.fs.to_batches():
                        writer.write_batch(batch)
                self._rows = pa.memory_map(spool.name).read_buffer()
        return pa.BufferReader(self._rows)


def _scanner_for_duckdb(dataset: ScanDataset, columns: Any = None, filter: Any = None, **options: Any) -> Any:
    duckdb = sys.modules.get("duckdb")
    # From release 2 on, it spells its rules out.
    if filter is not None and duckdb and duckdb.__version__.startswith(("0.", "1.")):
        return dataset._scanner(columns, filter, meaning=as_duckdb_means, **options)
    return dataset.scanner(columns, filter=filter, **options)
