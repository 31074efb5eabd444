"""Reads one data file as rows of its table."""

from collections.abc import Iterator, Sequence
from contextlib import suppress

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from ._checksums import REMEDY, require_sound
from ._conform import from_stored
from ._crc32c import crc32c
from ._folder import open_folder, store_errors
from ._identity import require_identity
from ._schema import Column, arrow_schema
from ._spares import folders_of
from ._statistics import leaves_of
from ._values import micros_of, value_of
from ._vectors import deleted_mask
from .errors import BadRequestError, CorruptError, LedgerlineError, SchemaError
from .records import DataFile

_REWRITE = "Read the table with 'ledgerline query' or Spark, or replace the file as docs/input-files.md says."


def read(
    file: DataFile,
    location: str,
    columns: Sequence[Column],
    partition_by: Sequence[str],
    not_in: DataFile | None = None,
) -> pa.Table:
    """Leaves out the rows that `not_in`, another entry of the same file, has too."""
    name = f"{file.root or location}/{file.path}"
    content = _fetch(file, location, name)
    partitions = {each.lower() for each in partition_by}
    held = [column for column in columns if column.name.lower() not in partitions]
    try:
        _require_stored_names(content, held)
        stored = _decode(content, {column.physical_name.lower() for column in held})
        arrays = dict(zip((column.name for column in held), from_stored(stored, held).columns, strict=True))
    except (SchemaError, pa.ArrowNotImplementedError) as misfit:
        raise BadRequestError(f"{name} cannot be read. {misfit} {_REWRITE}") from misfit
    except (OSError, pa.ArrowInvalid) as damage:
        raise CorruptError(f"{name} cannot be read: {damage}. {REMEDY}") from damage
    values = {key.lower(): text for key, text in file.partition_values.items()}
    for column in columns:
        if column.name not in arrays:
            try:
                value = value_of(values[column.name.lower()], column.arrow_type())
            except ValueError as misfit:
                raise BadRequestError(f"The partition value '{column.name}' of {name}: {misfit}. {_REWRITE}") from None
            arrays[column.name] = pa.repeat(value, stored.num_rows)
    rows = pa.Table.from_arrays([arrays[column.name] for column in columns], schema=arrow_schema(columns))
    if not_in:
        own, other = (deleted_mask(entry.deletion_vector, rows.num_rows) for entry in (file, not_in))
        return rows.filter(pc.and_not(other, own))
    return rows.filter(pc.invert(deleted_mask(file.deletion_vector, rows.num_rows))) if file.deletion_vector else rows


def _content_of(file: DataFile, location: str) -> pa.Buffer:
    planned, *spares = folders_of(file.root, location)
    try:
        return open_folder(planned).read(file.path)
    except (OSError, LedgerlineError):
        for folder in spares:
            with suppress(OSError, LedgerlineError):
                return open_folder(folder).read(file.path)
        raise


def _fetch(file: DataFile, location: str, name: str) -> pa.Buffer:
    with store_errors(name):
        try:
            content = _content_of(file, location)
        except FileNotFoundError:
            raise CorruptError(f"{name} is missing. If this version is old, vacuum may have it. {REMEDY}") from None
    if content.size != file.size:
        raise CorruptError(f"{name} has {content.size} bytes, and was committed with {file.size}. {REMEDY}")
    if file.crc32c is not None and (found := crc32c(memoryview(content).cast("B"))) != file.crc32c:
        raise CorruptError(
            f"{name} is damaged: its crc32c is {found}, but it was committed with {file.crc32c}. {REMEDY}"
        )
    require_sound(memoryview(content).cast("B"), name)
    require_identity(memoryview(content).cast("B"), name, file.modification_time)
    return content


def _require_stored_names(content: pa.Buffer, columns: Sequence[Column]) -> None:
    """The values of a writer that went by a renamed column's new name would be read as null."""
    if renamed := [column for column in columns if column.unstored_names]:
        names = {name.lower() for name in pq.read_schema(pa.BufferReader(content)).names}
        for column in renamed:
            if (shown := column.unstored_names & names) and column.physical_name.lower() not in names:
                raise SchemaError(f"It has '{min(shown)}', which the table's files hold as '{column.physical_name}'.")


def _decode(content: pa.Buffer, wanted: set[str]) -> pa.Table:
    def rows_in(int96_unit: str) -> pa.Table:
        reader = pq.ParquetFile(content, coerce_int96_timestamp_unit=int96_unit, page_checksum_verification=True)
        names = [name for name in reader.schema_arrow.names if name.lower() in wanted]
        if reader.num_row_groups < 2 or not names:
            return reader.read(names)
        # In one reading, pyarrow cannot join the dictionaries of nested columns.
        return pa.concat_tables([reader.read_row_group(group, names) for group in range(reader.num_row_groups)])

    rows = rows_in("us")
    footer = pq.read_metadata(pa.BufferReader(content))
    has_int96 = any(footer.schema.column(index).physical_type == "INT96" for index in range(footer.num_columns))
    if has_int96:
        # Microseconds drop digits, and nanoseconds wrap around outside 1677 to 2262, as the multiplication does.
        for (name, micros), (_, nanos) in zip(_times(rows), _times(rows_in("ns")), strict=True):
            if micros.type != nanos.type and pc.multiply(micros.cast(pa.int64()), 1000) != nanos.cast(pa.int64()):
                raise SchemaError(f"'{name}' has a timestamp that is finer than a microsecond.")
    if _has_legacy_calendar(footer.metadata or {}, has_int96):
        for name, times in _times(rows):
            first_modern = "1582-10-15" if pa.types.is_date(times.type) else "1900-01-01"
            least = pc.min(times).cast(pa.timestamp("us"), safe=False)
            if least.is_valid and least.value < micros_of(first_modern):
                raise SchemaError(f"'{name}' has a value before {first_modern} in Spark's legacy calendar.")
    return rows


def _has_legacy_calendar(metadata: dict[bytes, bytes], has_int96: bool) -> bool:
    release = metadata.get(b"org.apache.spark.version", b"")
    if release.startswith((b"1.", b"2.")) or b"org.apache.spark.legacyDateTime" in metadata:
        return True
    return has_int96 and (release.startswith(b"3.0.") or b"org.apache.spark.legacyINT96" in metadata)


def _times(rows: pa.Table) -> Iterator[tuple[str, pa.ChunkedArray]]:
    """The dates and timestamps at any depth, each with its column's name."""
    for name, column in zip(rows.column_names, rows.columns, strict=True):
        for leaf in leaves_of(column):
            if pa.types.is_date(leaf.type) or pa.types.is_timestamp(leaf.type):
                yield name, leaf
