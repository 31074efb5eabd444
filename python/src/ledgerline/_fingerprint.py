"""Names a change of rows by what it says. The order of its rows and columns, and the widths of types, do not count."""

import hashlib
import json

import pyarrow as pa
import pyarrow.compute as pc

from ._conform import decoded, offsets_of
from ._schema import is_bytes, is_list, is_text
from .errors import SchemaError

_BYTES = pa.large_binary()


def fingerprint(statement: object, rows: pa.Table | None) -> str:
    digest = hashlib.sha256(json.dumps(statement, sort_keys=True).encode())
    if rows is not None and rows.num_rows and rows.num_columns:
        texts = pa.chunked_array([_members(batch.to_struct_array(), b"") for batch in rows.to_batches()], _BYTES)
        digest.update(json.dumps(sorted(name.lower() for name in rows.column_names)).encode())
        ordered = texts.combine_chunks().sort()
        digest.update(ordered.buffers()[2].slice(0, ordered.total_values_length))
    return digest.hexdigest()[:32]


def spelled(values: pa.Array) -> pa.Array:
    """Each value as bytes that no other has, and that begin with their length."""
    values = decoded(values)
    if isinstance(values.type, pa.BaseExtensionType):
        return spelled(values.storage)
    if pa.types.is_map(values.type):
        values = values.view(pa.list_(values.type.field(0)))
    kind = values.type
    if pa.types.is_struct(kind):
        content = _members(values, json.dumps(sorted(field.name.lower() for field in kind)).encode())
    elif is_list(kind):
        lists = pa.ListArray.from_arrays(offsets_of(values), spelled(values.flatten()), mask=values.is_null())
        content = pc.binary_join(lists, pa.scalar(b"", _BYTES))
    elif is_text(kind) or is_bytes(kind):
        content = values.cast(_BYTES)
    else:
        # A unit's digits are left out where they are zeros.
        numbers = values.cast(pa.timestamp(kind.unit)) if pa.types.is_timestamp(kind) else values
        try:
            content = numbers.cast(pa.large_string())
        except pa.ArrowNotImplementedError:
            raise SchemaError(f"The rows have the type {kind}, which no table has. Convert the column first.") from None
        if pa.types.is_timestamp(kind) or pa.types.is_decimal(kind):
            content = pc.replace_substring_regex(content, r"(\.\d*[1-9])0+$|\.0+$", r"\1")
        content = content.cast(_BYTES)
    lengths = pc.binary_length(content).cast(pa.large_string()).cast(_BYTES)
    return _joined(lengths, pa.scalar(b":", _BYTES), content).fill_null(b"~")


def _members(structs: pa.StructArray, heading: bytes) -> pa.Array:
    members = sorted(zip(structs.type, structs.flatten(), strict=True), key=lambda each: each[0].name.lower())
    start = pc.if_else(structs.is_valid(), pa.scalar(heading, _BYTES), None)
    return _joined(start, *(spelled(member) for _, member in members))


def _joined(*parts: pa.Array | pa.Scalar) -> pa.Array:
    return pc.binary_join_element_wise(*parts, pa.scalar(b"", _BYTES))
