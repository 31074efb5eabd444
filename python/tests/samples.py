"""Rows with every column type, and each type's awkward values."""

import math
from datetime import UTC, date, datetime
from decimal import Decimal

import pyarrow as pa

_BOX = pa.struct([("w", pa.float64()), ("inner", pa.struct([("s", pa.string())]))])
_TIMES = [datetime(2026, 12, 1, 8), datetime(1, 1, 1), datetime(1969, 12, 31, 23, 59, 59, 999999), datetime.max]

EVERY_TYPE = pa.table(
    {
        "id": pa.array(range(5)),
        "flag": [True, False, True, False, None],
        "tiny": pa.array([1, -128, 0, 127, None], pa.int8()),
        "small": pa.array([1, -32768, 0, 32767, None], pa.int16()),
        "medium": pa.array([1, -(2**31), 0, 2**31 - 1, None], pa.int32()),
        "big": [2**53 + 1, -(2**63), 0, 2**63 - 1, None],
        "single": pa.array([0.1, -math.inf, -0.0, math.nan, None], pa.float32()),
        "wide": [0.1, 2.0**53, -0.0, math.nan, None],
        "price": pa.array([Decimal("0.10"), Decimal("-" + "9" * 36 + ".99"), 0, 12, None], pa.decimal128(38, 2)),
        "cents": pa.array([Decimal("0.10"), Decimal("-99.99"), 0, 12, None], pa.decimal128(4, 2)),
        "day": [date(2026, 12, 1), date.min, date(1969, 12, 31), date.max, None],
        "instant": pa.array([*(time.replace(tzinfo=UTC) for time in _TIMES), None], pa.timestamp("us", "UTC")),
        "wall": [*_TIMES, None],
        "text": ["it's a/b=%\\", "Gdańsk\n", "\uffff", "😀" * 100 + "z", None],
        "raw": [b"ab", b"\x01", "é".encode(), b"z", None],
        "box": pa.array([{"w": 1, "inner": {"s": "a"}}, {"w": math.nan}, {"inner": {}}, {"w": -1}, None], _BOX),
        "tags": [["a", None], [], ["b"], ["c", "d"], None],
        "fees": pa.array(
            [[("a", [{"n": 1}])], [], [("a", None), ("b", [])], [("c", [None])], None],
            pa.map_(pa.string(), pa.list_(pa.struct([("n", pa.int64())]))),
        ),
    }
)
SCALARS = [field.name for field in EVERY_TYPE.schema if not pa.types.is_nested(field.type)][1:]


def shown(rows: pa.Table) -> str:
    """Unlike the values, their text is equal where there is a NaN, and tells the two zeros apart."""
    return "\n".join(map(repr, rows.sort_by("id").to_pylist()))
