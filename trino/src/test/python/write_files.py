"""Writes the tests' Parquet files and Delta table into a folder."""

import math
import os
import sys
from datetime import UTC, date, datetime
from decimal import Decimal

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import write_deltalake

INSTANT = pa.timestamp("us", "UTC")
NOON = datetime(2026, 12, 1, 12, 0, 0, 1000, UTC)


def every_type() -> None:
    box = pa.struct([("Width", pa.int32()), ("inner", pa.struct([("label", pa.string())]))])
    extras = pa.map_(pa.string(), pa.list_(pa.struct([("n", pa.int64())])))
    wide = [Decimal("9999999999999999999999999999.9999999999"), Decimal("-0.0000000001"), None]
    rows = pa.table(
        {
            "id": [1, 2, 3],
            "ok": [True, False, None],
            "tiny": pa.array([-128, 127, None], pa.int8()),
            "small": pa.array([-32768, 7, None], pa.int16()),
            "Whole": pa.array([-2147483648, 2147483647, None], pa.int32()),
            "big": [9007199254740993, -1, None],
            "ratio": pa.array([0.1, math.nan, None], pa.float32()),
            "kg": [math.nan, -0.5, None],
            "fee": pa.array([Decimal("0.5"), Decimal("-999.99"), None], pa.decimal128(5, 2)),
            "wide": pa.array(wide, pa.decimal128(38, 10)),
            "Day": [date(2026, 12, 1), date(1, 1, 1), None],
            "seen": pa.array([1796112000000001, -500000, None], INSTANT),
            "clock": pa.array([1796112000000000, 253402300799999999, None], pa.timestamp("us")),
            "region": ["it's a/b =50%25\\", "北京😀", None],
            "code": [b"A", "é".encode(), None],
            "seal": [b"\x00\xff", b"", None],
            "box": pa.array([{"Width": 1, "inner": {"label": "L"}}, {}, None], box),
            "tags": [["a", None], [], None],
            "extras": pa.array([{"k": [{"n": 1}, None]}, {}, None], extras),
        }
    )
    pq.write_table(rows, "every-type.parquet", row_group_size=1)
    pq.write_table(rows, "int96.parquet", use_deprecated_int96_timestamps=True, data_page_version="2.0")
    # delta-rs cannot read its own statistics of the wide decimal.
    few_statistics = {"delta.dataSkippingNumIndexedCols": "8"}
    write_deltalake("delta", rows, partition_by=["ok", "Day"], configuration=few_statistics)


def odd_forms() -> None:
    times = pa.table(
        {
            "at": pa.array([NOON, None], INSTANT),
            "stops": pa.array(
                [{"a": [{"at": NOON}, {}, None]}, None], pa.map_(pa.string(), pa.list_(pa.struct([("at", INSTANT)])))
            ),
        }
    )
    pq.write_table(times, "times-millis.parquet", coerce_timestamps="ms")
    pq.write_table(times, "times-int96.parquet", use_deprecated_int96_timestamps=True)
    legacy = {"org.apache.spark.version": "2.4.8"}
    pq.write_table(times.replace_schema_metadata(legacy), "times-legacy.parquet")
    pq.write_table(pa.table({"x": [date(1500, 1, 1)]}, metadata=legacy), "old-date.parquet")
    pq.write_table(pa.table({"x": [datetime(1899, 1, 1, tzinfo=UTC)]}, metadata=legacy), "old-time.parquet")
    nanos = pa.table({"x": pa.array([1500], pa.timestamp("ns", "UTC"))})
    pq.write_table(nanos, "nanos.parquet")
    pq.write_table(nanos, "nanos-int96.parquet", use_deprecated_int96_timestamps=True)
    pq.write_table(pa.table({"x": pa.array([4294967295], pa.uint32())}), "unsigned.parquet")
    pq.write_table(pa.table({"x": [Decimal("1.234")]}), "scale.parquet")
    pq.write_table(pa.table({"X": [1], "x": [2]}), "twins.parquet")
    narrow = {
        "N": pa.array([-7, None], pa.int8()),
        "real": pa.array([0.5, None], pa.float32()),
        "fee": [Decimal("-1.25"), None],
        "void": [None, None],
        "voids": [[None], None],
        "box": [{"other": 1}, None],
    }
    pq.write_table(pa.table(narrow), "narrow.parquet")
    for codec in ("gzip", "zstd", "lz4", "brotli"):
        pq.write_table(pa.table({"x": range(1000)}), f"{codec}.parquet", compression=codec, row_group_size=100)


def large() -> None:
    # Polars gets the bounds of these decimals wrong, since their pages differ in sign.
    balances = pl.int_range(200_000, eager=True) - 100_000
    pl.DataFrame({"x": balances.cast(pl.Decimal(38, 2))}).write_parquet("polars.parquet", row_group_size=200_000)
    numbers = pa.table({"x": pl.int_range(20_000_000, eager=True).to_arrow()})
    pq.write_table(numbers, "large.parquet", compression="none", use_dictionary=False)


os.chdir(sys.argv[1])
every_type()
odd_forms()
large()
