"""Comments on columns, which a schema keeps in its fields' metadata."""

from collections.abc import Iterator, Mapping
from typing import Any

from . import _arguments
from .errors import BadRequestError, SchemaError


def comments_in(schema: list[dict[str, Any]]) -> dict[str, str]:
    found = ((name, field.get("metadata", {}).get("comment")) for name, field in _named(schema))
    return {name: text for name, text in found if isinstance(text, str)}


def with_comments(schema: list[dict[str, Any]], comments: object) -> list[dict[str, Any]]:
    """Changes the schema, and returns it."""
    if not isinstance(comments, Mapping):
        raise BadRequestError(f"'column_comments' must be a dict, not {type(comments).__name__}.")
    fields = {name.lower(): field for name, field in _named(schema)}
    for name, given in comments.items():
        if str(name).lower() not in fields:
            raise SchemaError(f"There is no column '{name}' to comment on. There are: {', '.join(fields)}.")
        if text := _arguments.comment(given):
            fields[name.lower()]["metadata"] = {"comment": text}
    return schema


def _named(fields: list[dict[str, Any]], prefix: str = "") -> Iterator[tuple[str, dict[str, Any]]]:
    for field in fields:
        yield prefix + field["name"], field
        if isinstance(field["type"], dict):
            yield from _named(field["type"].get("fields", []), f"{prefix}{field['name']}.")
