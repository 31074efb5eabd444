"""Spells a condition that another library's filter implies. That library's rules still decide on each row."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import pyarrow as pa

from ._schema import is_bytes, is_text
from ._values import text_of


@dataclass(frozen=True)
class Filter:
    """What holds for a row if the filter is true, and what if it is false. None stands for nothing that is known."""

    if_true: str | None = None
    if_false: str | None = None

    def __invert__(self) -> "Filter":
        return Filter(self.if_false, self.if_true)


UNKNOWN = Filter()


def both(filters: Sequence[Filter]) -> Filter:
    if_true = [each.if_true for each in filters if each.if_true]
    if_false = [each.if_false for each in filters if each.if_false]
    return Filter(_joined(if_true, " AND "), _joined(if_false, " OR ") if len(if_false) == len(filters) else None)


def either(filters: Sequence[Filter]) -> Filter:
    return ~both([~each for each in filters])


def _joined(terms: list[str], word: str) -> str | None:
    return f"({word.join(terms)})" if len(terms) > 1 else next(iter(terms), None)


@dataclass(frozen=True)
class Field:
    """A column, or a field inside its structs."""

    sql: str
    kind: pa.DataType

    @staticmethod
    def named(name: str, among: pa.Schema | pa.DataType, prefix: str = "") -> "Field | None":
        if isinstance(among, pa.Schema | pa.StructType) and (index := among.get_field_index(name)) >= 0:
            return Field(prefix + '"' + name.replace('"', '""') + '"', among.field(index).type)
        return None

    def member(self, name: str) -> "Field | None":
        return Field.named(name, self.kind, f"{self.sql}.")

    def compared(self, operator: str, value: pa.Scalar) -> Filter:
        if (literal := self._literal(value)) is None:
            return UNKNOWN
        term = f"{self.sql} {operator} {literal}"
        # Libraries differ on NaN, which fails every comparison in some and is the greatest number in others.
        return Filter(term, None if pa.types.is_floating(self.kind) else f"NOT ({term})")

    def among(self, values: pa.Array) -> Filter:
        """Libraries differ on what a null is not among, so nothing is known of a row that fails."""
        literals = [self._literal(value) for value in values.drop_null()]
        if None in literals:
            return UNKNOWN
        listed = Filter(f"{self.sql} IN ({', '.join(filter(None, literals))})" if literals else "FALSE")
        return Filter(either([listed, self.is_null()]).if_true) if values.null_count else listed

    def is_null(self) -> Filter:
        return Filter(f"{self.sql} IS NULL", f"{self.sql} IS NOT NULL")

    def starts_with(self, prefix: str) -> Filter:
        plain = "".join(f"!{letter}" if letter in "%_!" else letter for letter in prefix)
        return Filter(f"{self.sql} LIKE {_quoted(plain + '%')} ESCAPE '!'") if is_text(self.kind) else UNKNOWN

    def _literal(self, value: pa.Scalar) -> str | None:
        """Only of a value that no library would convert in a way that changes it, or the column's."""
        kind, given = self.kind, value.type
        if not value.is_valid:
            return None
        if is_text(kind) and is_text(given):
            return _quoted(value.as_py())
        if is_bytes(kind) and is_bytes(given):
            return f"X'{value.as_py().hex()}'"
        if pa.types.is_floating(kind):
            return repr(value.as_py()) if given == kind and math.isfinite(value.as_py()) else None
        is_time = pa.types.is_timestamp(kind) and pa.types.is_timestamp(given)
        if is_time and given.unit == kind.unit and bool(given.tz) == bool(kind.tz) or pa.types.is_date(kind):
            try:
                return _quoted(text_of(value)) if is_time or given == kind else None
            except (OverflowError, ValueError):
                return None
        exact_kinds = (pa.types.is_integer, pa.types.is_boolean, pa.types.is_decimal)
        is_exact = any(test(kind) and test(given) for test in exact_kinds)
        return text_of(value) if is_exact and getattr(given, "scale", 0) == getattr(kind, "scale", 0) else None


def _quoted(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
