"""PyIceberg and Polars plan from real manifests, and get the right rows or an error. PythonTest runs this."""

import base64
import contextlib
import json
import struct
import unittest
import urllib.request
import uuid
from collections.abc import Callable, Iterable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from random import Random
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg import expressions
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import BadRequestError
from pyiceberg.table import Table
from pyroaring import BitMap
from test_pyiceberg import COORDINATOR, PARTITIONS, Fixture, call, text_of

Z85 = bytes.maketrans(
    b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz!#$%&()*+-;<=>?@^_`{|}~",
    b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#",
)


def with_ids(columns: dict[str, Any], ids: Iterable[int] | None = None) -> pa.Table:
    rows = pa.table(columns)
    numbers = ids or range(1, len(columns) + 1)
    fields = [field.with_metadata({"PARQUET:field_id": str(n)}) for field, n in zip(rows.schema, numbers, strict=True)]
    return rows.cast(pa.schema(fields))


def where(test: str, *arguments: object) -> Any:
    return getattr(expressions, test)(*arguments)


class Listed(Fixture):
    def catalog(self) -> Any:
        return load_catalog("ledger", uri=COORDINATOR + "/iceberg", warehouse="manifests")

    def load(self, at: str = "") -> Table:
        table: Table = self.catalog().load_table(("default", self.name + at))
        return table

    def write(self, rows: pa.Table, stats: dict[str, Any], name: str = "", **partition: object) -> dict[str, Any]:
        file = self.folder / (name or f"{uuid.uuid4()}.parquet")
        pq.write_table(rows, file, row_group_size=30_000)
        add = {
            "path": file.name,
            "size": file.stat().st_size,
            "partitionValues": {column: text_of(value) for column, value in partition.items()},
            "stats": {"numRecords": len(rows)} | stats,
        }
        self.send({"add": add})
        return add

    def send(self, action: dict[str, Any]) -> None:
        headers = {"Ledgerline-Features": "deletion-vectors"}
        query = f"?byRow=true&readVersion={call('GET', self.name)['version']}" * ("deletionVector" in str(action))
        url = f"{COORDINATOR}/v1/tables/{self.name}/commits{query}"
        urllib.request.urlopen(urllib.request.Request(url, json.dumps(action, default=str).encode(), headers)).close()

    def delete_rows(self, add: dict[str, Any], rows: Iterable[int]) -> None:
        bitmap = BitMap(rows)
        bitmap.run_optimize()
        content = bytes.fromhex("d1d33964") + struct.pack("<qi", 1, 0) + bitmap.serialize()
        text = base64.b85encode(content, pad=True).translate(Z85).decode()
        vector = {"storageType": "i", "pathOrInlineDv": text, "sizeInBytes": len(content), "cardinality": len(bitmap)}
        self.send({"add": add | {"deletionVector": vector}})

    def readers(self, at: str = "") -> dict[str, Callable[[], list[dict[str, Any]]]]:
        return {
            "PyIceberg": lambda: self.load(at).scan().to_arrow().to_pylist(),
            "Polars": lambda: self.frame(at).collect().to_dicts(),
        }

    def frame(self, at: str = "") -> pl.LazyFrame:
        return pl.scan_iceberg(self.load(at), reader_override="native")

    def objects(self) -> set[Path]:
        return {path for path in self.folder.rglob("*") if path.is_file()}


class ManifestsTest(unittest.TestCase):
    def assert_rows(self, table: Listed, expected: list[dict[str, Any]], at: str = "") -> None:
        for name, read in table.readers(at).items():
            with self.subTest(name):
                self.assertEqual(sorted(read(), key=lambda row: row["id"]), expected)

    def test_each_load_is_fresh_and_earlier_versions_are_reached_by_name(self) -> None:
        table = Listed({"id": "long"}, [])
        self.assert_rows(table, [])
        first = table.write(with_ids({"id": [1]}), {})
        loaded = table.load()
        table.write(with_ids({"id": [2]}), {})
        table.send({"remove": {"path": first["path"]}})

        self.assertEqual(loaded.scan().to_arrow().to_pylist(), [{"id": 1}])
        self.assertEqual(loaded.refresh().scan().to_arrow().to_pylist(), [{"id": 2}])
        self.assertEqual(loaded.metadata.current_snapshot_id, 3)
        self.assert_rows(table, [{"id": 2}])
        self.assert_rows(table, [{"id": 1}, {"id": 2}], "@2")
        self.assertEqual(len(loaded.inspect.files()), 1)
        self.assertIn(("default", table.name), table.catalog().list_tables("default"))
        with self.assertRaisesRegex(ValueError, "Snapshot not found"):
            loaded.scan(snapshot_id=2).to_arrow()
        with self.assertRaisesRegex(FileNotFoundError, "shows-no-history"):
            loaded.scan(snapshot_id=loaded.snapshots()[0].snapshot_id).to_arrow()

    def test_partitions_of_every_type_are_read_and_pruned(self) -> None:
        kinds = PARTITIONS | {
            "decimal(38,2)": (pa.decimal128(38, 2), [Decimal("-" + "9" * 26 + ".50"), Decimal("-0.01")], [None])
        }
        with self.assertRaisesRegex(BadRequestError, "rounds the doubles"):
            Listed({"id": "long", "kg": "double"}, ["kg"]).load()
        del kinds["double"]
        for kind, (arrow, some, others) in kinds.items():
            with self.subTest(kind):
                table = Listed({"id": "long", "the part": kind}, ["the part"])
                values = some + others
                for i, value in enumerate(values):
                    table.write(
                        with_ids({"id": [i], "the part": pa.array([value], arrow)}), {}, "", **{"the part": value}
                    )
                self.assert_rows(table, [{"id": i, "the part": value} for i, value in enumerate(values)])
                for i, value in enumerate(values):
                    scan = table.load().scan(
                        where("IsNull", "the part") if value is None else where("EqualTo", "the part", value)
                    )
                    self.assertEqual(len(list(scan.plan_files())), 1)
                    self.assertEqual(scan.to_arrow()["id"].to_pylist(), [i])

    def test_text_that_looks_like_a_uuid_is_a_partition_like_any_other(self) -> None:
        values = ["123e4567-e89b-12d3-a456-426614174000", "123e4567e89b12d3a456426614174000", "sixteen bytes..."]
        table = Listed({"id": "long", "part": "string"}, ["part"])
        call("PATCH", table.name, {"properties": {"deletionVectors": "true"}})
        for i, value in enumerate(values):
            table.delete_rows(table.write(with_ids({"id": [-1, i], "part": [value] * 2}), {}, part=value), [0])
        self.assert_rows(table, [{"id": i, "part": value} for i, value in enumerate(values)])
        for i, value in enumerate(values):
            for test in (where("EqualTo", "part", value), where("In", "part", [value, "y"]), f"part = '{value}'"):
                self.assertEqual(table.load().scan(test).to_arrow()["id"].to_pylist(), [i])

    def test_deleted_rows_stay_deleted(self) -> None:
        table = Listed({"id": "long", "part": "string"}, ["part"])
        call("PATCH", table.name, {"properties": {"deletionVectors": "true"}})
        size = 200_000
        adds = [
            table.write(with_ids({"id": range(n * size, (n + 1) * size), "part": ["p"] * size}), {}, name, part="p")
            for n, name in enumerate(["a b%20c.parquet", "b.parquet", "c.parquet"])
        ]
        table.delete_rows(adds[1], [size - 1])
        scattered = set(Random(1).sample(range(size), 3000))
        for gone in ({0}, {0} | scattered, {0} | scattered | set(range(20_000, 170_000))):
            table.delete_rows(adds[0], gone)
            expected = sorted(set(range(3 * size)) - gone - {2 * size - 1})
            self.assertEqual(sorted(table.load().scan().to_arrow()["id"].to_pylist()), expected)
            self.assertEqual(table.frame().collect()["id"].sort().to_list(), expected)
            self.assertEqual(table.load().scan().count(), len(expected))
            self.assertEqual(table.frame().select(pl.len()).collect().item(), len(expected))

    def test_bounds_that_writers_cut_short_hide_no_row(self) -> None:
        moment = datetime(2026, 12, 1, tzinfo=UTC)
        texts = ["a" * 32, "\u007f" * 40, "北" * 31 + "\u5fff", "z" * 63 + "é" * 9, "\U0010ffff" * 33, "m"]
        table = Listed({"id": "long", "text": "string", "seen": "timestamp", "kg": "double"}, [])
        rows: list[dict[str, Any]] = []
        for i, text in enumerate(texts):
            seen, kg = moment + timedelta(milliseconds=i), [0.0, -0.0, 2.5][i % 3]
            held = [
                {"id": 2 * i, "text": text, "seen": seen, "kg": kg},
                {"id": 2 * i + 1, "text": text + "~" * (len(text) > 1), "seen": seen + timedelta(0, 0, 999), "kg": kg},
            ]
            cut = {"text": text, "seen": seen.isoformat(), "kg": -kg if kg == 0 else kg}
            stats = {"minValues": cut, "maxValues": cut, "nullCount": dict.fromkeys(cut, 0)}
            table.write(with_ids(pa.Table.from_pylist(held).to_pydict()), stats)
            rows += held
        tests = {"EqualTo": "eq", "GreaterThan": "gt", "GreaterThanOrEqual": "ge", "LessThanOrEqual": "le"}
        loaded = table.load()
        for column in ("text", "seen", "kg"):
            for value in {row[column] for row in rows}:
                for test, name in tests.items():
                    expected = [row["id"] for row in rows if getattr(row[column], f"__{name}__")(value)]
                    frame = pl.scan_iceberg(loaded, reader_override="native")
                    with self.subTest(f"{column} {name} {value!r}"):
                        self.assertCountEqual(
                            loaded.scan(where(test, column, value)).to_arrow()["id"].to_pylist(), expected
                        )
                        self.assertCountEqual(
                            frame.filter(getattr(pl.col(column), name)(value)).collect()["id"], expected
                        )
        self.assertEqual(len(list(loaded.scan(where("EqualTo", "seen", moment)).plan_files())), 1)
        self.assertEqual(len(list(loaded.scan(where("EqualTo", "kg", 2.5)).plan_files())), 2)

    def test_bounds_of_decimals_of_every_length_prune_exactly(self) -> None:
        table = Listed({"id": "long", "fee": "decimal(18,0)"}, [])
        fees = [Decimal(sign * n) for n in (1, 127, 128, 129, 32768, 10**18 - 1) for sign in (1, -1)]
        for i, fee in enumerate(fees):
            rows = with_ids({"id": [i], "fee": pa.array([fee], pa.decimal128(18, 0))})
            table.write(rows, {"minValues": {"fee": int(fee)}, "maxValues": {"fee": int(fee)}})
        loaded = table.load()
        for i, fee in enumerate(fees):
            scan = loaded.scan(where("EqualTo", "fee", fee))
            self.assertEqual((len(list(scan.plan_files())), scan.to_arrow()["id"].to_pylist()), (1, [i]))

    def test_nan_and_contradictory_statistics_hide_no_row(self) -> None:
        table = Listed({"id": "long", "kg": "double"}, [])
        table.write(with_ids({"id": [1], "kg": [float("nan")]}), {"minValues": {"kg": 1}, "maxValues": {"kg": "NaN"}})
        table.write(with_ids({"id": [2], "kg": [2.0]}), {"minValues": {"id": 9}, "maxValues": {"id": 5}})
        table.write(with_ids({"id": [3], "kg": [3.0]}), {"minValues": {"id": 3}, "nullCount": {"id": 1}})
        table.write(with_ids({"id": [4, 5], "kg": [4.0, 5.0]}), {"numRecords": 0, "minValues": {"id": 4}})

        self.assertEqual(table.load().scan(where("IsNaN", "kg")).to_arrow()["id"].to_pylist(), [1])
        self.assertEqual(table.frame().filter(pl.col("kg") > 9).collect()["id"].to_list(), [1])
        for wanted in (2, 3, 5):
            self.assertEqual(table.load().scan(where("EqualTo", "id", wanted)).to_arrow()["id"].to_pylist(), [wanted])
        self.assertEqual(table.load().scan().count(), 5)

    def test_a_file_that_would_be_misread_fails_only_the_scans_that_need_it(self) -> None:
        day = date(2026, 12, 1)
        row = {"id": [2], "day": [day], "a": [10], "b": [20]}
        cases = {
            "field-ids-of-another-table": [with_ids(row, [1, 2, 4, 3]), with_ids(row, [11, 12, 13, 14])],
            "-B-": [pa.table({"id": [2], "day": [day], "a": [10], "B": [20]})],
            "another-value": [with_ids(row | {"day": [date(2020, 1, 1)]})],
            "lacks-a-partition-column": [with_ids({"id": [2], "a": [10], "b": [20]}, [1, 3, 4])],
            "stores-the-column-a": [with_ids(row | {"a": ["10"]})],
        }
        for reason, file in ((reason, file) for reason, files in cases.items() for file in files):
            table = Listed({"id": "long", "day": "date", "a": "long", "b": "long"}, ["day"])
            table.write(with_ids(row | {"id": [1]}), {}, day=day)
            table.write(file, {"minValues": {"id": 2}, "maxValues": {"id": 2}}, "odd.parquet", day=day)
            for name, read in table.readers().items():
                with self.subTest(f"{name}: {reason}"), self.assertRaisesRegex(Exception, "odd.parquet"):
                    read()
            self.assertRegex(str(table.load().inspect.files()["file_path"].to_pylist()), f"refused-since.*{reason}")
            self.assertEqual(table.load().scan("id = 1").to_arrow()["b"].to_pylist(), [20])

    def test_a_path_that_is_committed_again_is_checked_again(self) -> None:
        row = {"id": [1], "a": [10], "b": [20]}
        for times in ({}, {}), ({"modificationTime": 1}, {"modificationTime": 2}):
            table = Listed({"id": "long", "a": "long", "b": "long"}, [])
            add = table.write(with_ids(row), {}, "same.parquet")
            table.send({"add": add | times[0]})
            self.assert_rows(table, [{"id": 1, "a": 10, "b": 20}])

            self.assertEqual(table.write(with_ids(row, [1, 3, 2]), {}, "same.parquet"), add)
            table.send({"add": add | times[1]})

            with self.assertRaisesRegex(FileNotFoundError, "refused-since"):
                table.readers()["PyIceberg"]()

    def test_a_sound_file_is_not_opened_again_in_another_run(self) -> None:
        table = Listed({"id": "long", "a": "long"}, [])
        add = table.write(with_ids({"id": [1], "a": [2]}), {}, "once.parquet")
        table.send({"add": add | {"modificationTime": 1}})
        table.load()
        pq.write_table(with_ids({"id": [1], "a": [2]}, [2, 1]), table.folder / "once.parquet")

        call("POST", table.name + "/checkpoints?full=true")
        table.write(with_ids({"id": [3], "a": [4]}), {})

        self.assertNotIn("refused", str(table.load().inspect.files()["file_path"].to_pylist()))

    def test_a_null_list_of_structs_is_never_given_as_an_empty_one(self) -> None:
        element = {"type": "struct", "fields": [{"name": "n", "type": "long", "nullable": True}]}
        table = Listed({"id": "long", "legs": {"type": "array", "elementType": element, "containsNull": True}}, [])
        table.write(pa.table({"id": [1], "legs": [[{"n": 1}]]}), {})
        self.assertEqual(table.readers()["PyIceberg"](), [{"id": 1, "legs": [{"n": 1}]}])

        table.write(pa.table({"id": [2, 3], "legs": [None, [{"n": 1}]]}), {})

        with self.assertRaisesRegex(FileNotFoundError, "may-have-a-null-list"):
            table.readers()["PyIceberg"]()

    def test_changed_columns_keep_their_values(self) -> None:
        table = Listed({"id": "long", "a": "integer", "b": "long", "note": "string"}, [])
        rows = {"id": [1], "a": pa.array([10], pa.int32()), "b": [20], "note": ["old"]}
        table.write(with_ids(rows), {"minValues": {"a": 10, "note": "old"}, "maxValues": {"a": 10, "note": "old"}})
        table.load()
        call("PATCH", table.name, {"changeColumns": {"widen": {"a": "long"}, "drop": ["note"]}})
        call("PATCH", table.name, {"changeColumns": {"rename": {"a": "b", "b": "a"}}})
        call("PATCH", table.name, {"addColumns": [{"name": "note", "type": "string"}]})

        self.assert_rows(table, [{"id": 1, "b": 10, "a": 20, "note": None}])
        self.assert_rows(table, [{"id": 1, "a": 10, "b": 20, "note": "old"}], "@1")
        self.assertEqual(table.load().scan("b = 10 AND note IS NULL").count(), 1)
        self.assertEqual(list(table.load().scan("b = 20").plan_files()), [])

    def test_nothing_is_written_or_deleted(self) -> None:
        table = Listed({"id": "long"}, [])
        call("PATCH", table.name, {"properties": {"iceberg.appends": "true"}})
        table.write(with_ids({"id": [1, 2]}), {})
        loaded, rows, name = table.load(), pa.table({"id": [3]}), ("default", table.name)
        before = table.objects()
        attempts: list[Callable[[], object]] = [
            lambda: loaded.append(rows),
            lambda: loaded.overwrite(rows),
            lambda: loaded.delete("id = 1"),
            lambda: loaded.transaction().set_properties({"gc.enabled": "true"}).commit_transaction(),
            lambda: loaded.maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit(),
            lambda: table.catalog().purge_table(name),
            lambda: table.catalog().drop_table(name),
        ]
        with contextlib.chdir(table.folder):
            for attempt in attempts:
                with self.assertRaisesRegex(Exception, "read-only|does not support endpoint"):
                    attempt()

        self.assertEqual(table.objects(), before)
        self.assert_rows(table, [{"id": 1}, {"id": 2}])


if __name__ == "__main__":
    unittest.main()
