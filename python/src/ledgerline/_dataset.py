"""A scan as a dataset of pyarrow. DuckDB and Polars call its methods with their columns and filters."""

import functools
import re
import tempfile
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import pyarrow as pa
import pyarrow.dataset as ds
from pyarrow import fs

from ._filters import UNKNOWN, Field, Filter, both, either

if TYPE_CHECKING:
    from .scan import Scan

_OPERATORS = {"equal": "=", "not_equal": "<>", "less": "<", "less_equal": "<=", "greater": ">", "greater_equal": ">="}
_STEP = re.compile(r"^(\w+): '(.*)'$", re.MULTILINE)


class ScanDataset(ds.FileSystemDataset):  # type: ignore[misc]
    """Arrow's own code, as in a join, cannot call these methods. It finds one file, which is made when it is opened."""

    def __init__(self, scan: "Scan") -> None:
        spool, form = fs.PyFileSystem(_Spool(scan)), ds.IpcFileFormat()
        super().__init__([form.make_fragment("rows", spool)], scan.schema, form, spool)
        self._scan = scan

    def __reduce__(self) -> tuple[object, ...]:
        return ScanDataset, (self._scan,)

    def filter(self, expression: ds.Expression) -> "ScanDataset":
        filtered = ScanDataset(self._scan)
        filtered._scan_options = {"filter": self._with_own(expression)}
        return filtered

    def scanner(self, columns: Any = None, *others: Any, **options: Any) -> Any:
        """DuckDB always names columns. `write_dataset` names none, and takes only Arrow's own scanner."""
        return (super().scanner if columns is None else self._scanner)(columns, *others, **options)

    def _scanner(self, columns: Any = None, filter: Any = None, *others: Any, **options: Any) -> Any:
        if others or not (columns is None or isinstance(columns, list) and {*columns} <= {*self.schema.names}):
            return super().scanner(columns, filter, *others, **options)
        in_full = functools.partial(super().scanner, columns, filter, **options)
        return _Scanner(self._scan, columns, self._with_own(filter), options.get("batch_size"), in_full)

    def to_batches(self, *arguments: Any, **options: Any) -> Iterator[pa.RecordBatch]:
        return iter(self._scanner(*arguments, **options).to_batches())

    def to_table(self, *arguments: Any, **options: Any) -> pa.Table:
        return self._scanner(*arguments, **options).to_table()

    def head(self, num_rows: int, *arguments: Any, **options: Any) -> pa.Table:
        return self._scanner(*arguments, **options).head(num_rows)

    def count_rows(self, filter: Any = None, *others: Any, **options: Any) -> int:
        return int(self._scanner([], filter, *others, **options).count_rows())

    def _with_own(self, other: ds.Expression | None) -> ds.Expression | None:
        own = self._scan_options.get("filter")
        return other if own is None else own if other is None else own & other


class _Scanner:
    """Reads on its caller's thread. If Arrow's threads called Python, the process would hang at exit after a LIMIT."""

    def __init__(
        self, scan: "Scan", names: list[str] | None, wanted: ds.Expression | None, batch_rows: int | None, in_full: Any
    ) -> None:
        self._scan, self._wanted, self._batch_rows, self._in_full = scan, wanted, batch_rows, in_full
        self._names = scan.schema.names if names is None else names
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
        where, tested = (None, []) if self._wanted is None else _implied_by(self._wanted, self._scan.schema)
        for rows in self._scan._narrowed(where, [*self._names, *tested])._tables(wants_all=wants_all):
            matching = rows if self._wanted is None else rows.filter(self._wanted)
            yield from matching.select(self._names).to_batches(self._batch_rows)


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


def _implied_by(expression: ds.Expression, schema: pa.Schema) -> tuple[str | None, list[str]]:
    """A condition, and the columns that the expression needs.

    Arrow shows an expression only as it pickles it: the steps are a schema's metadata, and the literals its columns.
    """
    try:
        [saved] = expression.__reduce__()[1]
        literals = pa.ipc.open_file(saved).get_batch(0)
        # Only the text has a key more than once. A name with a line break would pass for a step in it.
        if not any("\n" in str(field) for field in schema):
            text = literals.schema.to_string(truncate_metadata=False).partition("-- schema metadata --")[2]
            steps = _Steps(_STEP.findall(text), literals, schema)
            return _as_filter(steps.next()).if_true, steps.names
    except (pa.ArrowException, ValueError, LookupError, RecursionError):
        pass
    return None, schema.names


class _Steps:
    def __init__(self, steps: list[tuple[str, str]], literals: pa.RecordBatch, schema: pa.Schema) -> None:
        self._steps, self._literals, self._schema = steps[::-1], literals, schema
        self.names: list[str] = []

    def next(self) -> Filter | Field | pa.Scalar:
        match self._steps.pop():
            case "literal" | "options", column:
                return self._literals.column(int(column))[0]
            case "field_ref", name:
                return self._field([name])
            case "nested_field_ref", count:
                return self._field([self._steps.pop()[1] for _ in range(int(count))])
            case "call", function:
                arguments = []
                while self._steps[-1][0] != "end":
                    arguments.append(self.next())
                self._steps.pop()
                return _called(function, arguments)
        raise ValueError("an unknown step")

    def _field(self, path: list[str]) -> Field:
        field = Field.named(path[0], self._schema)
        for name in path[1:]:
            field = field and field.member(name)
        if field is None:
            raise LookupError(path)
        self.names.append(path[0])
        return field


def _called(function: str, arguments: list[Any]) -> Filter:
    """A function's options are its last argument."""
    match function, arguments:
        case "and_kleene", _:
            return both([_as_filter(each) for each in arguments])
        case "or_kleene", _:
            return either([_as_filter(each) for each in arguments])
        case "invert", [inner]:
            return ~_as_filter(inner)
        case _, [Field() as field, pa.Scalar() as value] if function in _OPERATORS:
            return field.compared(_OPERATORS[function], value)
        case "is_valid", [Field() as field]:
            return ~field.is_null()
        case "is_null", [Field() as field, options] if not options["nan_is_null"].as_py():
            return field.is_null()
        case "is_in", [Field() as field, options]:
            return field.among(options["value_set"].values)
    return UNKNOWN


def _as_filter(value: object) -> Filter:
    if isinstance(value, Field):
        return value.compared("=", pa.scalar(True))
    return value if isinstance(value, Filter) else UNKNOWN
