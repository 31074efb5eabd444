"""Splits rows by partition, and names their files."""

import re
import uuid
from collections.abc import Sequence

import pyarrow as pa

from ._schema import Column
from ._values import text_of
from .errors import SchemaError

type PartitionValues = dict[str, str | None]

# With the file's own name, these stay inside the limits of a file system's names and of a path in the log.
_STEP_CHARACTERS = 200
_FOLDER_CHARACTERS = 600
_VALUE_BYTES = 1024


def split(stored: pa.Table, partition_columns: Sequence[Column]) -> list[tuple[PartitionValues, pa.Table]]:
    """Rows keep their order within a partition."""
    if not partition_columns:
        return [({}, stored)]
    keys = {str(index): stored[column.physical_name] for index, column in enumerate(partition_columns)}
    numbered = pa.table({**keys, "row": pa.arange(0, stored.num_rows)})
    groups = numbered.group_by(list(keys), use_threads=False).aggregate([("row", "list")])
    row_numbers = groups["row_list"].combine_chunks()
    try:
        ordered = stored if len(groups) == 1 else stored.take(row_numbers.flatten())
    except pa.ArrowInvalid as overflow:
        raise SchemaError("A column holds over 2 GiB. Append the rows in smaller parts.") from overflow
    offsets = row_numbers.offsets.to_pylist()
    return [
        (
            {each.name: _text(groups[key][group], each) for key, each in zip(keys, partition_columns, strict=True)},
            ordered[offsets[group] : offsets[group + 1]],
        )
        for group in range(len(groups))
    ]


def new_path(values: PartitionValues, file: uuid.UUID) -> str:
    """The folders are for people: a table takes partition values from its log."""
    folder = ""
    for name, value in values.items():
        step = f"{_escape(name)}={'__HIVE_DEFAULT_PARTITION__' if value is None else _escape(value)}"
        if len(step) <= _STEP_CHARACTERS and len(folder) + len(step) <= _FOLDER_CHARACTERS:
            folder += step + "/"
    return f"{folder}part-{file}.parquet"


def _escape(text: str) -> str:
    return re.sub(rb"[^A-Za-z0-9._-]", lambda unit: b"%%%02X" % unit[0][0], text.encode()).decode()


def _text(value: pa.Scalar, column: Column) -> str | None:
    if not value.is_valid:
        return None
    try:
        text = text_of(value)
        if 0 < len(text.encode()) <= _VALUE_BYTES:
            return text
        problem = f"a value of over {_VALUE_BYTES} bytes" if text else "an empty value, which it would keep as null"
    except OverflowError:
        problem = "a value outside the years 1 to 9999"
    except UnicodeError:
        problem = "bytes that are not UTF-8"
    raise SchemaError(f"The partition column '{column.name}' has {problem}. Make it null, or give it another value.")
