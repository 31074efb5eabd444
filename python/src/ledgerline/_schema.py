"""A table's columns: their names in data files, their field ids and their Arrow types."""

import itertools
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa

from .errors import SchemaError

_SCALARS = {
    "boolean": pa.bool_(),
    "byte": pa.int8(),
    "short": pa.int16(),
    "integer": pa.int32(),
    "long": pa.int64(),
    "float": pa.float32(),
    "double": pa.float64(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us", "UTC"),
    "timestamp_ntz": pa.timestamp("us"),
    "string": pa.string(),
    "binary": pa.binary(),
}
_SEVERAL = -1
"""The owner of a former name that several leaves have given up."""
_MADE_UP_IDS = 1 << 30


@dataclass
class Column:
    """A column, a struct's field, an array's element, or a map's key or value."""

    name: str
    physical_name: str
    kind: str
    nullable: bool
    children: list["Column"] = field(default_factory=list)
    id: int = 0
    unstored_names: set[str] = field(default_factory=set)
    """In lower case, the names that it shows or has shown, and under which the table's files never held anything."""

    def arrow_type(self, *, stored: bool = False) -> pa.DataType:
        fields = [child.arrow_field(stored=stored) for child in self.children]
        match self.kind:
            case "struct":
                return pa.struct(fields)
            case "array":
                return pa.list_(fields[0])
            case "map":
                return pa.map_(fields[0].with_nullable(False), fields[1])
        if decimal := re.fullmatch(r"decimal\((\d+),\s*(\d+)\)", self.kind):
            return pa.decimal128(int(decimal[1]), int(decimal[2]))
        if self.kind not in _SCALARS:
            raise SchemaError(f"'{self.name}' has the type {self.kind}, which this package does not know. Upgrade it.")
        return _SCALARS[self.kind]

    def arrow_field(self, *, stored: bool = False) -> pa.Field:
        """As users see it, or as data files hold it. Always nullable, as in the files of the other writers."""
        if stored:
            metadata = {"PARQUET:field_id": str(self.id)}
            return pa.field(self.physical_name, self.arrow_type(stored=True), metadata=metadata)
        return pa.field(self.name, self.arrow_type())


def columns_of(definition: dict[str, Any]) -> list[Column]:
    columns = [_field(each) for each in definition["schema"]]
    ids = definition["fieldIds"]["ids"] if definition.get("fieldIds") else _implied_ids(definition["schema"])
    for column, number in zip(_depth_first(columns), ids, strict=True):
        column.id = number
    history = (definition.get("fieldIds") or {}).get("history")
    if history and not history["cameWithMapping"]:
        stored = {each["physicalName"].lower() for each in history["dropped"] if each["parentId"] == 0}
        stored |= {column.physical_name.lower() for column in columns}
        keys = iter(definition["fieldIds"]["statisticsKeys"])
        for column in columns:
            shown = {column.name.lower()}
            for depth in _leaf_depths(column):
                owners = (next(keys), _SEVERAL)
                shown |= {name.rsplit(".", depth)[0] for name, key in history["formerNames"].items() if key in owners}
            column.unstored_names = shown - stored
    return columns


def _leaf_depths(column: Column) -> list[int]:
    if column.kind != "struct":
        return [0]
    return [depth + 1 for child in column.children for depth in _leaf_depths(child)]


def arrow_schema(columns: Sequence[Column], *, stored: bool = False) -> pa.Schema:
    return pa.schema([column.arrow_field(stored=stored) for column in columns])


def find(columns: Sequence[Column], name: str) -> Column:
    for column in columns:
        if column.name.lower() == name.lower():
            return column
    raise SchemaError(f"There is no column '{name}'. There are: {', '.join(each.name for each in columns)}.")


def _field(json: dict[str, Any]) -> Column:
    physical_name = json.get("metadata", {}).get("delta.columnMapping.physicalName", json["name"])
    return _column(json["name"], physical_name, json["type"], json.get("nullable", True))


def _column(name: str, physical_name: str, kind: Any, nullable: bool) -> Column:
    if isinstance(kind, str):
        return Column(name, physical_name, kind, nullable)
    children = [_field(each) for each in kind.get("fields", [])]
    children += [_column(member, member, inner, may_be_null) for member, inner, may_be_null in _members(kind)]
    return Column(name, physical_name, kind["type"], nullable, children)


def _members(kind: dict[str, Any]) -> list[tuple[str, Any, bool]]:
    match kind["type"]:
        case "array":
            return [("element", kind["elementType"], kind.get("containsNull", True))]
        case "map":
            return [("key", kind["keyType"], False), ("value", kind["valueType"], kind.get("valueContainsNull", True))]
    return []


def _depth_first(columns: Sequence[Column]) -> Iterator[Column]:
    for column in columns:
        yield column
        yield from _depth_first(column.children)


def _implied_ids(schema: list[dict[str, Any]]) -> list[int]:
    """The ids of a definition that states none, by the rules of docs/data-files.md."""
    wishes = list(_wishes(schema, are_columns=True))
    greatest = max((wish for role, wish in wishes if role != "member"), default=0)
    last_column, last_nested = 0, max(_MADE_UP_IDS, greatest)
    ids: dict[int, None] = {}
    for role, wish in wishes:
        if wish > 0 and wish not in ids:
            number = wish
            if role == "member":
                last_nested += 1
        elif role == "column" and greatest == 0:
            number = last_column = next(n for n in itertools.count(last_column + 1) if n not in ids)
        else:
            number = last_nested = next(n for n in itertools.count(last_nested + 1) if n not in ids)
        ids[number] = None
    return list(ids)


def _wishes(fields: list[dict[str, Any]], *, are_columns: bool) -> Iterator[tuple[str, int]]:
    """Each node's role and its id in Delta Lake's column mapping, or 0, depth first."""
    for each in fields:
        metadata = each.get("metadata", {})
        yield "column" if are_columns else "field", _id_in(metadata, "delta.columnMapping.id")
        path = metadata.get("delta.columnMapping.physicalName", each["name"])
        yield from _wishes_inside(each["type"], path, metadata.get("delta.columnMapping.nested.ids"))


def _wishes_inside(kind: Any, path: str, member_ids: Any) -> Iterator[tuple[str, int]]:
    if isinstance(kind, dict):
        yield from _wishes(kind.get("fields", []), are_columns=False)
        for member, inner, _ in _members(kind):
            yield "member", _id_in(member_ids, f"{path}.{member}")
            yield from _wishes_inside(inner, f"{path}.{member}", member_ids)


def _id_in(metadata: Any, key: str) -> int:
    number = metadata.get(key) if isinstance(metadata, dict) else None
    return max(number, 0) if isinstance(number, int) else 0


def is_text(kind: pa.DataType) -> bool:
    return kind in (pa.string(), pa.large_string(), pa.string_view())


def is_bytes(kind: pa.DataType) -> bool:
    return kind in (pa.binary(), pa.large_binary(), pa.binary_view()) or pa.types.is_fixed_size_binary(kind)


def is_list(kind: pa.DataType) -> bool:
    views = (pa.ListViewType, pa.LargeListViewType)
    return isinstance(kind, (pa.ListType, pa.LargeListType, pa.FixedSizeListType, *views)) and not pa.types.is_map(kind)


def schema_json(fields: pa.Schema | pa.StructType) -> list[dict[str, Any]]:
    """An Arrow schema as the API takes it."""
    return [{"name": each.name, "type": _type_json(each.type, each.name), "nullable": each.nullable} for each in fields]


def _type_json(kind: pa.DataType, name: str) -> Any:
    if pa.types.is_dictionary(kind):
        return _type_json(kind.value_type, name)
    if pa.types.is_struct(kind):
        return {"type": "struct", "fields": schema_json(kind)}
    if pa.types.is_map(kind):
        members = {"keyType": _type_json(kind.key_type, name), "valueType": _type_json(kind.item_type, name)}
        return {"type": "map", **members, "valueContainsNull": kind.item_field.nullable}
    if is_list(kind):
        element = kind.value_field
        return {"type": "array", "elementType": _type_json(element.type, name), "containsNull": element.nullable}
    if pa.types.is_decimal(kind):
        return f"decimal({kind.precision},{kind.scale})"
    if pa.types.is_timestamp(kind):
        return "timestamp" if kind.tz else "timestamp_ntz"
    if is_text(kind) or is_bytes(kind):
        return "string" if is_text(kind) else "binary"
    for spelling, scalar in _SCALARS.items():
        if scalar == kind:
            return spelling
    raise SchemaError(f"'{name}' has the type {kind}, which no table has. Use one of: {', '.join(_SCALARS)}, decimal.")
