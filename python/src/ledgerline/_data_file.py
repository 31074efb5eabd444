"""Reads row groups of a data file as rows of its table."""

import functools
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from ._checked_file import CheckedFile, open_each
from ._checksums import REMEDY
from ._conform import from_stored
from ._footer import Layout, byte_range
from ._schema import Column, arrow_schema, find
from ._statistics import leaves_of
from ._values import micros_of, value_of
from ._vectors import deleted_mask
from .errors import BadRequestError, CorruptError, SchemaError
from .records import DataFile

_REWRITE = "Read the table with 'ledgerline query' or Spark, or replace the file as docs/input-files.md says."
_SPARSE = 8
_FEWEST_CODED_ROWS = 4096


class Projection:
    """Some of a table's columns, with what is the same for all of its files worked out once."""

    def __init__(self, columns: Sequence[Column], partition_by: Sequence[str]) -> None:
        partitions = {each.lower() for each in partition_by}
        self.columns = columns
        self.schema = arrow_schema(columns)
        self.held = [column for column in columns if column.name.lower() not in partitions]
        self.stored_names = [column.physical_name.lower() for column in self.held]
        self.of_partitions = [(at, field) for at, field in enumerate(self.schema) if field.name.lower() in partitions]
        self.renamed = [column for column in self.held if column.unstored_names]
        self._held_schema = arrow_schema(self.held)
        self.is_flat = not any(column.children for column in self.held)

    def from_stored(self, stored: pa.Table) -> pa.Table:
        """The held columns. Most files need no more than a look at their schema."""
        if self.is_flat and stored.schema.equals(self._held_schema) and self._keeps_names:
            return stored
        return from_stored(stored, self.held)

    @functools.cached_property
    def _keeps_names(self) -> bool:
        return all(column.name == column.physical_name for column in self.held)


class OpenDataFile:
    """A file whose footer has been read. Threads may share it."""

    _last_layout: Layout | None = None

    def __init__(self, entry: DataFile, file: CheckedFile) -> None:
        self.entry = entry
        self._file = file
        with self._errors():
            self.footer = self._file.footer()
            layout = OpenDataFile._last_layout
            if layout is None or not layout.schema.equals(self.footer.schema):
                layout = OpenDataFile._last_layout = Layout(self.footer)
        self._layout = layout
        self.group_rows = [self.footer.row_group(group).num_rows for group in range(self.footer.num_row_groups)]

    @property
    def held_bytes(self) -> int:
        """What it keeps in memory for its row groups' sake."""
        return self._file.held_bytes if self._file.is_whole else 0

    def bounds(self, projection: Projection, path: Sequence[str]) -> tuple[pa.Array, pa.Array] | None:
        steps = [column for column in projection.held if column.name == path[0]]
        if not steps:
            return None
        for name in path[1:]:
            steps.append(find(steps[-1].children, name))
        with self._errors():
            return self._layout.bounds(self.footer, [step.physical_name for step in steps], steps[-1].arrow_type())

    def decoded_bytes(self, group: int, projection: Projection) -> int:
        """A guess, from below: values that are encoded by a dictionary can be much larger."""
        described = self.footer.row_group(group)
        share = len(projection.held) / max(1, len(self._layout.leaves))
        return int(described.total_byte_size * share + 8 * described.num_rows * len(projection.columns))

    def fetch(self, groups: Sequence[int], *projections: Projection) -> object:
        """The bytes from which `rows` reads those columns."""
        leaves = (leaf for projection in projections for leaf in self._leaves(projection))
        chunks = (self.footer.row_group(group).column(leaf) for leaf in leaves for group in groups)
        with self._errors():
            return self._file.source(map(byte_range, chunks))

    def rows(
        self, source: object, groups: Sequence[int], projection: Projection, kept: pa.Array | None = None
    ) -> pa.Table:
        """All of them, deleted ones included, or those that are `kept`. The projection must have a column."""
        count = sum(self.group_rows[group] for group in groups)
        if kept is not None and not self._filters_early(groups, projection, kept):
            return self.rows(source, groups, projection).filter(kept)
        rows = None
        if projection.held:
            with self._errors():
                self._require_stored_names(projection)
                leaves = self._leaves(projection)
                coded = [] if kept is None else [leaf for leaf in leaves if self._is_coded_text(leaf, groups)]
                stored = self._decode(source, groups, leaves, coded, count)
                rows = projection.from_stored(stored if kept is None else stored.filter(kept))
        for at, field in projection.of_partitions:
            values = pa.repeat(self._partition_value(field), count if kept is None else kept.true_count)
            rows = pa.table([values], pa.schema([field])) if rows is None else rows.add_column(at, field, values)
        return rows

    def live(self, groups: Sequence[int]) -> pa.Array:
        """For each row of those groups, whether the entry's deletion vector leaves it."""
        if not self.entry.deletion_vector:
            return pa.repeat(True, sum(self.group_rows[group] for group in groups))
        parts = [self._deleted.slice(sum(self.group_rows[:group]), self.group_rows[group]) for group in groups]
        return pc.invert(pa.concat_arrays(parts))

    @functools.cached_property
    def _deleted(self) -> pa.Array:
        return deleted_mask(self.entry.deletion_vector, sum(self.group_rows))

    def _filters_early(self, groups: Sequence[int], projection: Projection, kept: pa.Array) -> bool:
        """Text can be left as codes until a few rows are picked. A stored Arrow schema may ask for other types."""
        is_sparse = kept.true_count * _SPARSE < len(kept) and len(kept) >= _FEWEST_CODED_ROWS * len(groups)
        return is_sparse and projection.is_flat and b"ARROW:schema" not in (self.footer.metadata or {})

    def _is_coded_text(self, leaf: int, groups: Sequence[int]) -> bool:
        if leaf not in self._layout.text_leaves:
            return False
        chunks = (self.footer.row_group(group).column(leaf) for group in groups)
        return all(chunk.has_dictionary_page and "DELTA" not in "".join(chunk.encodings) for chunk in chunks)

    def _leaves(self, projection: Projection) -> list[int]:
        return [leaf for name in projection.stored_names for leaf in self._layout.leaves.get(name, ())]

    def _partition_value(self, field: pa.Field) -> pa.Scalar:
        values = {key.lower(): text for key, text in self.entry.partition_values.items()}
        try:
            return _partition_value(values[field.name.lower()], field.type)
        except ValueError as misfit:
            name = self._file.name
            raise BadRequestError(f"The partition value '{field.name}' of {name}: {misfit}. {_REWRITE}") from None

    def _require_stored_names(self, projection: Projection) -> None:
        """The values of a writer that went by a renamed column's new name would be read as null."""
        names = self._layout.leaves.keys()
        for column in projection.renamed:
            if (shown := column.unstored_names & names) and column.physical_name.lower() not in names:
                raise SchemaError(f"It has '{min(shown)}', which the table's files hold as '{column.physical_name}'.")

    def _decode(
        self, source: object, groups: Sequence[int], leaves: list[int], coded: list[int], count: int
    ) -> pa.Table:
        def rows_in(int96_unit: str) -> pa.Table:
            reader = pq.ParquetReader()
            reader.open(
                source,
                metadata=self.footer,
                pre_buffer=False,
                read_dictionary=coded,
                coerce_int96_timestamp_unit=int96_unit,
                page_checksum_verification=not self._file.has_checksums,
            )
            # In one reading, pyarrow cannot join the dictionaries of nested columns.
            tables = [reader.read_row_group(group, leaves, use_threads=False) for group in groups]
            return tables[0] if len(tables) == 1 else pa.concat_tables(tables)

        if not leaves:
            return pa.table([pa.nulls(count)], [""])
        rows = rows_in("us")
        if rows.num_rows != count:
            raise OSError(f"it holds {rows.num_rows} rows where its footer says {count}")
        if self._layout.has_int96:
            # Microseconds drop digits, and nanoseconds wrap around outside 1677 to 2262, as the multiplication does.
            for (name, micros), (_, nanos) in zip(_times(rows), _times(rows_in("ns")), strict=True):
                if micros.type != nanos.type and pc.multiply(micros.cast(pa.int64()), 1000) != nanos.cast(pa.int64()):
                    raise SchemaError(f"'{name}' has a timestamp that is finer than a microsecond.")
        if self._layout.has_legacy_calendar(self.footer):
            _require_modern_times(rows)
        return rows

    @contextmanager
    def _errors(self) -> Iterator[None]:
        try:
            yield
        except (SchemaError, pa.ArrowNotImplementedError) as misfit:
            raise BadRequestError(f"{self._file.name} cannot be read. {misfit} {_REWRITE}") from misfit
        except (OSError, pa.ArrowInvalid) as damage:
            raise CorruptError(f"{self._file.name} cannot be read: {damage}. {REMEDY}") from damage


def read(
    entry: DataFile,
    location: str,
    columns: Sequence[Column],
    partition_by: Sequence[str],
    not_in: DataFile | None = None,
) -> pa.Table:
    """All of a file. Leaves out the rows that `not_in`, another entry of the same file, has too."""
    file, projection = OpenDataFile(*next(open_each([entry], location, 1))), Projection(columns, partition_by)
    groups = range(len(file.group_rows))
    if not groups:
        return projection.schema.empty_table()
    rows = file.rows(file.fetch(groups, projection), groups, projection)
    if not_in:
        return rows.filter(pc.and_(file.live(groups), deleted_mask(not_in.deletion_vector, rows.num_rows)))
    return rows.filter(file.live(groups)) if entry.deletion_vector else rows


_partition_value = functools.lru_cache(1024)(value_of)


def _require_modern_times(rows: pa.Table) -> None:
    for name, times in _times(rows):
        first_modern = "1582-10-15" if pa.types.is_date(times.type) else "1900-01-01"
        least = pc.min(times).cast(pa.timestamp("us"), safe=False)
        if least.is_valid and least.value < micros_of(first_modern):
            raise SchemaError(f"'{name}' has a value before {first_modern} in Spark's legacy calendar.")


def _times(rows: pa.Table) -> Iterator[tuple[str, pa.ChunkedArray]]:
    """The dates and timestamps at any depth, each with its column's name."""
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        for leaf in leaves_of(column):
            if pa.types.is_date(leaf.type) or pa.types.is_timestamp(leaf.type):
                yield name, leaf
