"""Scalar values as the log spells them, in partition values, statistics and conditions."""

import math
import re
from datetime import date, datetime, timedelta
from decimal import Decimal
from fractions import Fraction

import pyarrow as pa

DAY_MICROS = 86_400_000_000

_EPOCH = datetime(1970, 1, 1)
_DAYS_IN_400_YEARS = 146_097
_TIME = re.compile(
    r"([+-]?\d{4,})-(\d\d?)-(\d\d?)"
    r"(?:[T ](\d\d?):(\d\d)(?::(\d\d(?:\.\d*)?))?)?"
    r" ?(?:Z|UTC|([+-])(\d\d)(?::?(\d\d))?(?::?(\d\d))?)?",
    re.IGNORECASE,
)


def text_of(value: pa.Scalar) -> str:
    """Raises OverflowError outside the years 1 to 9999, and UnicodeError for bytes that are not UTF-8."""
    kind = value.type
    if pa.types.is_timestamp(kind):
        time = _EPOCH + timedelta(microseconds=value.value)
        if kind.tz:
            return time.isoformat("T", "microseconds") + "Z"
        return time.isoformat(" ", "microseconds").rstrip("0").rstrip(".")
    if pa.types.is_floating(kind):
        shortest = float(value.cast(pa.string()).as_py())
        return repr(shortest) if math.isfinite(shortest) else str(Decimal(shortest)).replace("-NaN", "NaN")
    match plain := value.as_py():
        case bool():
            return str(plain).lower()
        case Decimal():
            return format(plain, "f")
        case bytes():
            return plain.decode()
    return str(plain)


def value_of(text: str | None, kind: pa.DataType) -> pa.Scalar:
    """A partition value. Raises ValueError for a spelling that is not known."""
    if not text:
        return pa.scalar(None, kind)
    if pa.types.is_timestamp(kind):
        return pa.scalar(int(micros_of(text)), kind)
    if pa.types.is_date(kind):
        return pa.scalar(micros_of(text) // DAY_MICROS, kind)
    if pa.types.is_integer(kind):
        return pa.scalar(int(text), kind)
    return pa.scalar(text).cast(kind)


def micros_of(text: str) -> Fraction:
    """A date or a time as microseconds since 1970, exactly. It is in UTC unless it has an offset."""
    parts = _TIME.fullmatch(text.strip())
    if not parts:
        raise ValueError(f"'{text}' is not a date or time like 2026-12-01 or 2026-12-01 08:00:00+01:00")
    cycles, year = divmod(int(parts[1]) - 2000, 400)
    days = (date(2000 + year, int(parts[2]), int(parts[3])) - _EPOCH.date()).days + cycles * _DAYS_IN_400_YEARS
    offset = _seconds(parts[8], parts[9], parts[10]) * (-1 if parts[7] == "-" else 1)
    return days * DAY_MICROS + (_seconds(parts[4], parts[5], parts[6]) - offset) * 1_000_000


def _seconds(hours: str | None, minutes: str | None, seconds: str | None) -> Fraction:
    return int(hours or 0) * 3600 + int(minutes or 0) * 60 + Fraction(seconds or 0)
