"""The awkward values of each type, and their forms in Arrow, in SQL and as text."""

import math
import struct
from datetime import UTC, date, datetime
from decimal import Decimal
from typing import Any

import pyarrow as pa

WIDER = {
    "byte": "short",
    "short": "integer",
    "integer": "long",
    "float": "double",
    "decimal(5,2)": "decimal(9,2)",
    "decimal(9,2)": "decimal(25,2)",
}


def single(number: float) -> float:
    return float(struct.unpack("f", struct.pack("f", number))[0])


def _whole(bits: int) -> list[int]:
    """The bounds of the type, and numbers beyond each narrower one that would be among its values if they were cut."""
    beyond = [n for less in (8, 16, 32) if less < bits for n in (2 ** (less - 1), -(2 ** (less - 1)) - 1, 2**less + 7)]
    return [0, 1, -1, 7, -(2 ** (bits - 1)), 2 ** (bits - 1) - 1, *beyond]


def _decimals(digits: int) -> list[Decimal]:
    greatest = "9" * (digits - 2) + ".99"
    return [Decimal(text) for text in ("0.00", "0.01", "-0.10", "12.50", greatest, "-" + greatest)]


_SPECIAL = [0.0, -0.0, 0.5, -1.25, math.nan, -math.nan, math.inf, -math.inf]
_CLOCKS = [
    datetime(1970, 1, 1),
    datetime(1969, 12, 31, 23, 59, 59, 999_999),
    datetime(2026, 10, 25, 0, 30, 0, 1),
    datetime(1582, 10, 10),
    datetime(1, 1, 1),
    datetime.max,
]

TYPES: dict[str, tuple[Any, list[Any]]] = {
    "boolean": (pa.bool_(), [False, True]),
    "byte": (pa.int8(), _whole(8)),
    "short": (pa.int16(), _whole(16)),
    "integer": (pa.int32(), _whole(32)),
    "long": (pa.int64(), [*_whole(64), 2**53, 2**53 + 1]),
    "float": (pa.float32(), [*_SPECIAL, single(0.1), single(3.4028234e38), single(1.4e-45)]),
    "double": (pa.float64(), [*_SPECIAL, 0.1, single(0.1), 1.7976931348623157e308, 2.0**53]),
    "decimal(5,2)": (pa.decimal128(5, 2), _decimals(5)),
    "decimal(9,2)": (pa.decimal128(9, 2), _decimals(9)),
    "decimal(25,2)": (pa.decimal128(25, 2), _decimals(25)),
    "string": (pa.string(), ["", "a", "a ", "A", "it's", "null", "ü", "\uffff", "😀", "z" * 70, "z" * 70 + "😀"]),
    "date": (pa.date32(), [clock.date() for clock in _CLOCKS]),
    "timestamp": (pa.timestamp("us", "UTC"), [clock.replace(tzinfo=UTC) for clock in _CLOCKS]),
    "timestamp_ntz": (pa.timestamp("us"), _CLOCKS),
}

PARTITIONS = ["plain", "a b", "50%25", "x/y=z", "ü+:", None]


def parse(kind: str, shown: object) -> Any:
    """The value that any of the readers means by this text."""
    text = str(shown)
    if shown is None:
        return None
    if kind == "string":
        return text
    if kind == "boolean":
        return {"true": True, "false": False}[text.lower()]
    if kind in ("float", "double"):
        return single(float(text)) if kind == "float" else float(text)
    if kind.startswith("decimal"):
        return Decimal(text).quantize(Decimal("0.01"))
    if kind == "date":
        return date.fromisoformat(text)
    if kind.startswith("timestamp"):
        clock = datetime.fromisoformat(text.removesuffix(" UTC"))
        return clock.replace(tzinfo=clock.tzinfo or UTC) if kind == "timestamp" else clock
    return int(text)


def literal(kind: str, value: Any, dialect: str) -> str:
    """The dialect is `duckdb`, `spark`, `trino`, `datafusion`, or `condition` for Ledgerline's own."""
    if value is None:
        return "NULL"
    if kind == "string":
        return "'" + str(value).replace("'", "\\'" if dialect == "spark" else "''") + "'"
    if kind in ("float", "double"):
        text = repr(value).replace("nan", "NaN").replace("inf", "Infinity")
        if dialect == "condition":
            return text if math.isfinite(value) else f"'{text}'"
        return f"CAST('{text}' AS DOUBLE)"
    if kind.startswith("decimal") and dialect == "datafusion":
        return f"CAST('{value}' AS {kind})"
    if kind == "date":
        return f"DATE '{value}'"
    if kind.startswith("timestamp") and dialect == "datafusion":
        zone = 'Some("UTC")' if kind == "timestamp" else "None"
        return f"arrow_cast('{value}', 'Timestamp(Microsecond, {zone})')"
    if kind == "timestamp":
        word = "TIMESTAMPTZ" if dialect == "duckdb" else "TIMESTAMP"
        return f"{word} '{value}'"
    if kind == "timestamp_ntz":
        word = "TIMESTAMP_NTZ" if dialect == "spark" else "TIMESTAMP"
        return f"{word} '{value}'"
    return str(value)
