"""Gives arrays a table's types, or refuses them. No value, unit or time zone is ever lost."""

from collections.abc import Sequence
from dataclasses import dataclass

import pyarrow as pa
import pyarrow.compute as pc

from ._schema import Column, arrow_schema, is_bytes, is_list, is_text
from .errors import SchemaError

_CAST_FAILURES = (pa.ArrowInvalid, pa.ArrowNotImplementedError)
# Arrow cannot take from views, and its direct cast to 32-bit offsets lets them overflow.
_WITHOUT_VIEWS = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
_WITH_LONG_OFFSETS = _WITHOUT_VIEWS | {pa.string(): pa.large_string(), pa.binary(): pa.large_binary()}
_BYTES_IN_AN_ARRAY = 2**31 - 1


def to_stored(rows: pa.Table, columns: Sequence[Column]) -> pa.Table:
    """A caller's rows as a data file holds them."""
    return _Conformer(is_input=True).table(rows, columns)


def from_stored(rows: pa.Table, columns: Sequence[Column]) -> pa.Table:
    """A data file's rows as users see them. Fields that the table lacks are left out."""
    return _Conformer(is_input=False).table(rows, columns)


@dataclass(frozen=True)
class _Conformer:
    is_input: bool

    def table(self, rows: pa.Table, columns: Sequence[Column]) -> pa.Table:
        arrays = []
        for column, index in zip(columns, self._match(rows.column_names, columns, ""), strict=True):
            chunks = [pa.nulls(rows.num_rows)] if index is None else rows.column(index).chunks
            converted = [self._array(chunk, column, column.name) for chunk in chunks]
            arrays.append(pa.chunked_array(converted, column.arrow_type(stored=self.is_input)))
        return pa.Table.from_arrays(arrays, schema=arrow_schema(columns, stored=self.is_input))

    def _match(self, names: Sequence[str], columns: Sequence[Column], prefix: str) -> list[int | None]:
        """Where each column is among the names."""
        wanted = [(column.name if self.is_input else column.physical_name).lower() for column in columns]
        known = set(wanted)
        places: dict[str, int] = {}
        for index, name in enumerate(names):
            if name.lower() not in known:
                if self.is_input:
                    raise SchemaError(f"The table has no column '{prefix}{name}'. Leave it out, or add it first.")
            elif places.setdefault(name.lower(), index) != index:
                raise SchemaError(f"The rows have the column '{prefix}{name}' twice, in some letter case. Keep one.")
        return [places.get(name) for name in wanted]

    def _array(self, array: pa.Array, column: Column, path: str, absent_parents: int = 0) -> pa.Array:
        if pa.types.is_dictionary(array.type):
            values = array.dictionary
            array = values.cast(_WITH_LONG_OFFSETS.get(values.type, values.type)).take(array.indices)
        elif pa.types.is_run_end_encoded(array.type):
            array = pc.run_end_decode(array)
        elif isinstance(array.type, pa.BaseExtensionType) and not self.is_input:
            array = array.storage
        if self.is_input and not column.nullable and array.null_count > absent_parents:
            raise SchemaError(f"'{path}' is NOT NULL, and some rows lack it or hold a null. Give each a value.")
        target = column.arrow_type(stored=self.is_input)
        if array.null_count == len(array):
            return pa.nulls(len(array), target)
        if column.kind == "struct" and pa.types.is_struct(array.type):
            return self._struct(array, column, target, path)
        if column.kind == "array" and is_list(array.type):
            elements = self._array(array.flatten(), column.children[0], f"{path}.element")
            return pa.ListArray.from_arrays(_offsets(array), elements, target, mask=array.is_null())
        if column.kind == "map" and _is_map(array.type):
            return self._map(array, column, target, path)
        if array.type == target:
            return array
        if not self._is_convertible(array.type, target):
            raise SchemaError(f"'{path}' is {column.kind} in the table, and {array.type} in the rows. {_hint(target)}")
        if is_text(target) or is_bytes(target):
            array = _short_enough(array, path)
        converted = _converted(array, target)
        if converted is None:
            raise SchemaError(
                f"'{path}' is {column.kind} in the table, which cannot hold {_first_misfit(array, target)} exactly."
                " Round or correct the values first."
            )
        return converted

    def _struct(self, array: pa.Array, column: Column, target: pa.DataType, path: str) -> pa.Array:
        given = array.flatten()
        places = self._match([each.name for each in array.type], column.children, f"{path}.")
        children = [
            self._array(
                pa.nulls(len(array)) if at is None else given[at], each, f"{path}.{each.name}", array.null_count
            )
            for each, at in zip(column.children, places, strict=True)
        ]
        return pa.StructArray.from_arrays(children, fields=list(target), mask=array.is_null())

    def _map(self, array: pa.Array, column: Column, target: pa.DataType, path: str) -> pa.Array:
        if pa.types.is_map(array.type):
            array = array.view(pa.list_(array.type.field(0)))
        keys, values = (
            self._array(part, member, f"{path}.{member.name}")
            for part, member in zip(array.flatten().flatten(), column.children, strict=True)
        )
        if keys.null_count:
            raise SchemaError(f"A map in '{path}' has a null key. Give each entry a key.")
        offsets = _offsets(array)
        if self.is_input and _repeats_a_key(offsets, keys):
            raise SchemaError(f"A map in '{path}' has the same key twice. Keep one entry.")
        return pa.MapArray.from_arrays(offsets, keys, values, target, mask=array.is_null())

    def _is_convertible(self, source: pa.DataType, target: pa.DataType) -> bool:
        if pa.types.is_timestamp(target):
            # Files do not always say whether they hold instants: INT96 never does.
            return pa.types.is_timestamp(source) and (not self.is_input or bool(source.tz) == bool(target.tz))
        if pa.types.is_date(target):
            return bool(pa.types.is_date(source) or (pa.types.is_timestamp(source) and not source.tz))
        if is_text(target) or is_bytes(target):
            return is_text(source) or is_bytes(source)
        return _is_number(source) and _is_number(target)


def _hint(target: pa.DataType) -> str:
    if pa.types.is_timestamp(target):
        return f"It takes timestamps {'with' if target.tz else 'without'} a time zone. Convert the column first."
    return "Convert the column first."


def _is_number(kind: pa.DataType) -> bool:
    return bool(pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind))


def _is_map(kind: pa.DataType) -> bool:
    """Polars has no maps, and gives a list of keys and values."""
    if is_list(kind) and pa.types.is_struct(kind.value_type):
        return [each.name for each in kind.value_type] == ["key", "value"]
    return bool(pa.types.is_map(kind))


def _offsets(lists: pa.Array) -> pa.Array:
    """Those of the flattened lists: from 0, and with nothing behind a null."""
    lengths = pc.list_value_length(lists).fill_null(0).cast(pa.int32())
    return pa.concat_arrays([pa.array([0], pa.int32()), pc.cumulative_sum_checked(lengths)])


def _repeats_a_key(offsets: pa.Array, keys: pa.Array) -> bool:
    if pa.types.is_nested(keys.type):
        keys = pa.array([repr(key) for key in keys.to_pylist()], pa.string())
    elif pa.types.is_floating(keys.type):
        keys = pc.add(keys, 0.0)  # Makes one key of both zeros.
    maps = pc.list_parent_indices(pa.ListArray.from_arrays(offsets, keys))
    return len(pa.table({"map": maps, "key": keys}).group_by(["map", "key"]).aggregate([])) < len(keys)


def _short_enough(array: pa.Array, path: str) -> pa.Array:
    """Text or bytes whose offsets fit in 32 bits."""
    array = array.cast(_WITHOUT_VIEWS.get(array.type, array.type))
    if array.get_total_buffer_size() <= _BYTES_IN_AN_ARRAY:
        return array
    if pc.sum(pc.binary_length(array)).as_py() > _BYTES_IN_AN_ARRAY:
        raise SchemaError(f"'{path}' holds over 2 GiB. Append the rows in smaller parts.")
    # A slice has the offsets of the whole, and its copy starts at 0.
    return pa.concat_arrays([array])


def _converted(array: pa.Array, target: pa.DataType) -> pa.Array | None:
    """None unless every value converts back to itself."""
    try:
        if is_text(target) or is_bytes(target):
            return array.cast(target)
        if pa.types.is_float16(array.type):
            array = array.cast(pa.float32())
        converted = _cast(array, target)
        same = pc.equal(_cast(converted, array.type), array)
    except _CAST_FAILURES:
        return None
    if pa.types.is_floating(array.type) and pa.types.is_floating(target):
        same = pc.or_(same, pc.is_nan(array))
    return converted if pc.all(same, min_count=0).as_py() else None


def _cast(array: pa.Array, target: pa.DataType) -> pa.Array:
    if pa.types.is_integer(array.type) and pa.types.is_decimal(target):
        # Arrow refuses by the types' digits here, and by the values only between decimals.
        array = array.cast(pa.decimal128(20, 0))
    elif pa.types.is_decimal(array.type) and pa.types.is_floating(target):
        # Arrow's direct cast does not always give the nearest value.
        array = array.cast(pa.string())
    return array.cast(target, safe=not pa.types.is_floating(target))


def _first_misfit(array: pa.Array, target: pa.DataType) -> str:
    while len(array) > 1:
        half = array[: len(array) // 2]
        array = half if _converted(half, target) is None else array[len(half) :]
    return (
        "bytes that are not UTF-8" if is_text(target) else " ".join(array.to_string(top_level_indent=0).split()[1:-1])
    )
