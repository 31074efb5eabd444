"""Tests a column's values against literals, by the rules of docs/conditions.md. A null result is SQL's unknown."""

import functools
import math
import re
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction

import pyarrow as pa
import pyarrow.compute as pc

from ._values import DAY_MICROS, micros_of

# A Fraction is a time, in microseconds since 1970.
type Literal = bool | Decimal | Fraction | str | bytes | None

UNKNOWN = pa.scalar(None, pa.bool_())


class Comparand:
    """A literal as the nearest value of a column's type, and the side on which that lies if it is not the same."""

    def __init__(self, literal: Literal, kind: pa.DataType) -> None:
        self.value, self.side = (pa.scalar(None, _compared_as(kind)), 0) if literal is None else _nearest(literal, kind)
        self.is_nan = pa.types.is_floating(kind) and self.value.is_valid and math.isnan(self.value.as_py())

    def compare(self, values: pa.ChunkedArray, operator: str) -> pa.ChunkedArray:
        """Everything follows from "equal" and "below", which makes NaN the greatest number."""
        values = values.cast(self.value.type)
        if operator in ("=", "<>"):
            result = self._equal(values)
        elif operator in ("<", ">="):
            result = self._below(values)
        else:
            result = pc.or_(self._below(values), self._equal(values))
        return pc.invert(result) if operator in ("<>", ">=", ">") else result

    def may_compare(self, least: pa.Array, greatest: pa.Array, operator: str) -> pa.Array:
        """Whether a value between the bounds can pass. Null if that is unknown."""
        if operator == "=":
            return pc.and_kleene(self.compare(least, "<="), self.compare(greatest, ">="))
        if operator == "<>":
            return pc.or_kleene(self.compare(least, "<>"), self.compare(greatest, "<>"))
        return self.compare(least if "<" in operator else greatest, operator)

    def _equal(self, values: pa.ChunkedArray) -> pa.ChunkedArray:
        return pc.is_nan(values) if self.is_nan else pc.and_(pc.equal(values, self.value), self.side == 0)

    def _below(self, values: pa.ChunkedArray) -> pa.ChunkedArray:
        if self.is_nan:
            return pc.invert(pc.is_nan(values))
        return pc.less_equal(values, self.value) if self.side < 0 else pc.less(values, self.value)


class ValueList:
    """The right side of IN."""

    def __init__(self, literals: Sequence[Literal], kind: pa.DataType) -> None:
        comparands = [Comparand(literal, kind) for literal in literals if literal is not None]
        self._values = pa.array([each.value for each in comparands if each.side == 0], _compared_as(kind))
        self._has_nan = any(each.is_nan for each in comparands)
        self._otherwise = UNKNOWN if len(comparands) < len(literals) else False
        if pa.types.is_floating(kind):
            self._values = pc.add(self._values, 0.0)

    def holds(self, values: pa.ChunkedArray) -> pa.ChunkedArray:
        if pa.types.is_floating(values.type):
            # A set goes by bits. Adding zero makes one value of both zeros, and a NaN has many patterns.
            found = pc.is_in(pc.add(values.cast(pa.float64()), 0.0), self._values)
            found = pc.or_(found, pc.and_(pc.is_nan(values), self._has_nan))
        else:
            found = pc.is_in(values, self._values)
        return pc.if_else(pc.is_valid(values), pc.or_kleene(found, self._otherwise), UNKNOWN)

    def may_hold(self, least: pa.Array, greatest: pa.Array) -> pa.Array:
        """Whether one of them lies between the bounds. Null if that is unknown."""
        if len(self._values) < len(least):
            each = (pc.and_kleene(pc.less_equal(least, v), pc.greater_equal(greatest, v)) for v in self._values)
            return functools.reduce(pc.or_kleene, each, pa.repeat(False, len(least)))
        pairs = zip(least, greatest, strict=True)
        within = (pc.and_kleene(pc.greater_equal(self._values, a), pc.less_equal(self._values, b)) for a, b in pairs)
        return pa.array([pc.any(each, skip_nulls=False, min_count=0).as_py() for each in within], pa.bool_())


def like_regex(pattern: str, escape: str) -> str:
    steps = []
    characters = iter(pattern)
    for character in characters:
        if character != escape and character in "%_":
            steps.append(".*" if character == "%" else ".")
        elif plain := next(characters, "") if character == escape else character:
            steps.append(f"\\x{{{ord(plain):x}}}")
        else:
            raise ValueError("a LIKE pattern that ends in its escape character")
    return f"(?s)\\A{''.join(steps)}\\z"


def date_micros(text: str) -> Fraction:
    if not re.fullmatch(r"[+-]?\d+-\d+-\d+", text.strip()):
        raise ValueError(f"'{text}' as a date")
    return micros_of(text)


def _compared_as(kind: pa.DataType) -> pa.DataType:
    return pa.float64() if pa.types.is_floating(kind) else kind


def _nearest(literal: Literal, kind: pa.DataType) -> tuple[pa.Scalar, int]:
    is_date = pa.types.is_date(kind)
    if pa.types.is_boolean(kind) and isinstance(literal, bool | str):
        return pa.scalar(str(literal).lower() == "true"), 0
    if kind in (pa.string(), pa.binary()) and isinstance(literal, str | bytes):
        return pa.scalar(literal, kind), 0
    if (is_date or pa.types.is_timestamp(kind)) and isinstance(literal, str | Fraction):
        micros = (date_micros if is_date else micros_of)(literal) if isinstance(literal, str) else literal
        return _among_integers(micros / DAY_MICROS if is_date else micros, kind)
    if not isinstance(literal, str | Decimal):
        raise ValueError(f"{literal!r} for a column of the type {kind}")
    number = Decimal(literal)
    if pa.types.is_floating(kind):
        value, side = _among_floats(number, kind)
        return pa.scalar(value, pa.float64()), side
    beyond_all = Fraction(10**39) * (-1 if number.is_signed() else 1)
    return _among_integers(
        Fraction(number) * 10 ** getattr(kind, "scale", 0) if number.is_finite() else beyond_all, kind
    )


def _among_integers(wanted: Fraction, kind: pa.DataType) -> tuple[pa.Scalar, int]:
    is_decimal = pa.types.is_decimal(kind)
    greatest = 10**kind.precision - 1 if is_decimal else 2 ** (kind.bit_width - 1) - 1
    units = max(-greatest if is_decimal else -greatest - 1, min(greatest, math.floor(wanted)))
    value = Decimal(f"{units}e-{kind.scale}") if is_decimal else units
    return pa.scalar(value, kind), (units > wanted) - (units < wanted)


def _among_floats(wanted: Decimal, kind: pa.DataType) -> tuple[float, int]:
    close = float(wanted)
    if not wanted.is_finite():
        return close, 0
    nearest = close
    if pa.types.is_float32(kind) and abs(wanted) < 2**128 - 2**103:
        # From the text, since rounding twice can miss the nearest value.
        nearest = pa.scalar(str(wanted)).cast(kind).as_py() if abs(close) > 2.0**-150 else 0.0
    if math.isfinite(nearest) and abs(Fraction(wanted) - Fraction(nearest)) < _last_digit(wanted):
        return nearest, 0
    exact = Decimal.from_float(close)
    return close, (exact > wanted) - (exact < wanted)


def _last_digit(number: Decimal) -> Fraction:
    """The place value up to which a literal must be right. Zeros at the end of a fraction do not count."""
    exponent = int(number.as_tuple().exponent)
    if exponent < 0:
        exponent = -len(format(number, "f").partition(".")[2].rstrip("0"))
    return Fraction(10) ** exponent
