"""Stock PyIceberg and Polars get the right rows, or an error. PythonTest runs this against a coordinator."""

import itertools
import json
import os
import unittest
import urllib.request
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import BadRequestError
from pyiceberg.expressions import BooleanExpression
from pyiceberg.table import Table, update

COORDINATOR = os.environ["LEDGERLINE_COORDINATOR"]

# For each type of partition column: Arrow's, the values that PyIceberg can be told, and those that it cannot.
PARTITIONS: dict[str, tuple[pa.DataType, list[object], list[object]]] = {
    "boolean": (pa.bool_(), [True, False], [None]),
    "byte": (pa.int8(), [-7, 0], [None]),
    "long": (pa.int64(), [9007199254740993, 0], [None]),
    "float": (pa.float32(), [1.5, None], [0.0]),
    "double": (pa.float64(), [0.1, None], [0.0]),
    "date": (pa.date32(), [date(2026, 12, 1), date(1969, 12, 31), None], [date(1970, 1, 1)]),
    "timestamp": (pa.timestamp("us", "UTC"), [datetime(2026, 12, 1, 8, 0, 0, 1, UTC), None], []),
    "timestamp_ntz": (pa.timestamp("us"), [datetime(2026, 12, 1, 8), None], [datetime(1970, 1, 1)]),
    "string": (pa.string(), ["Gdańsk", "0", None], []),
    "decimal(5,2)": (pa.decimal128(5, 2), [None], [Decimal("1.50")]),
    "binary": (pa.binary(), [None], [b"ab"]),
}


def known_bug(
    name: str, kind: type[Exception], fails_with: str
) -> Callable[[Callable[[Any], None]], Callable[[Any], None]]:
    """Skips a test while it fails as its file in journal/bugs says. Any other outcome is a failure."""

    def mark(test: Callable[[Any], None]) -> Callable[[Any], None]:
        def run(case: unittest.TestCase) -> None:
            with case.assertRaisesRegex(kind, fails_with, msg=f"The known bug {name} no longer shows so."):
                test(case)
            case.skipTest(f"Failed as expected, for the known bug {name}")

        return run

    return mark


def call(method: str, route: str, body: object = None) -> dict[str, Any]:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(urllib.request.Request(f"{COORDINATOR}/v1/tables/{route}", data, method=method)) as got:
        return dict(json.load(got))


def text_of(value: object) -> str | None:
    if isinstance(value, bool):
        return json.dumps(value)
    return value.decode() if isinstance(value, bytes) else None if value is None else str(value)


def equal(column: str, value: object) -> BooleanExpression:
    term = {"type": "is-null"} if value is None else {"type": "eq", "value": value}
    return BooleanExpression.model_validate({"term": column, **term})


class Fixture:
    """A table whose files are committed without statistics."""

    def __init__(self, columns: dict[str, object], partition_by: list[str], metadata: object = None) -> None:
        self.name = "t" + uuid.uuid4().hex
        schema = [{"name": name, "type": kind, "metadata": metadata} for name, kind in columns.items()]
        call("PUT", self.name, {"schema": schema, "partitionBy": partition_by})
        self.folder = Path(call("GET", self.name)["location"])

    def add(self, rows: pa.Table, **partition: object) -> Path:
        file = self.folder / f"{uuid.uuid4()}.parquet"
        pq.write_table(rows, file)
        return self.commit(file, None, partition)

    def commit(self, file: Path, stats: object, partition: dict[str, object]) -> Path:
        values = {name: text_of(value) for name, value in partition.items()}
        action = {"path": file.name, "size": file.stat().st_size, "partitionValues": values}
        call(
            "POST",
            self.name + "/commits",
            {"add": action | ({"stats": json.dumps(stats, default=float)} if stats else {})},
        )
        return file

    def load(self) -> Table:
        return load_catalog("ledger", uri=COORDINATOR + "/iceberg").load_table("default." + self.name)


class ChangedColumnsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.table = Fixture({"a": "long", "b": "long", "kg": "float", "note": "string"}, [])
        call("PATCH", self.table.name, {"properties": {"iceberg.appends": "true"}})
        self.rows = pa.table({"a": [1], "b": [2], "kg": pa.array([0.1], pa.float32()), "note": ["old"]})
        self.table.load().append(self.rows)

    def change(self, **changes: object) -> None:
        call("PATCH", self.table.name, {"changeColumns": changes})

    def test_an_append_gets_a_checksum_that_arrow_plans_give_only_if_asked(self) -> None:
        def plan(**headers: str) -> bytes:
            request = urllib.request.Request(f"{COORDINATOR}/v1/tables/{self.table.name}/files", headers=headers)
            with urllib.request.urlopen(request) as reply:
                return bytes(reply.read())

        add = json.loads(plan().splitlines()[0])["add"]
        state = 0xFFFFFFFF
        for byte in (self.table.folder / add["path"]).read_bytes():
            state ^= byte
            for _ in range(8):
                state = (state >> 1) ^ (0x82F63B78 if state & 1 else 0)
        self.assertEqual(add["crc32c"], state ^ 0xFFFFFFFF)

        arrow = {"Accept": "application/vnd.apache.arrow.stream"}
        self.assertNotIn("crc32c", pa.ipc.open_stream(plan(**arrow)).schema.names)
        asked = pa.ipc.open_stream(plan(**arrow, **{"Ledgerline-Features": "checksums"})).read_all()
        self.assertEqual(asked["crc32c"].to_pylist(), [add["crc32c"]])

    def test_a_filter_on_a_name_that_meant_another_column_in_the_snapshot_is_refused(self) -> None:
        self.table.add(self.rows)
        self.change(rename={"a": "b", "b": "a"}, drop=["note"])
        call("PATCH", self.table.name, {"addColumns": [{"name": "note", "type": "long"}]})

        newest = self.table.load().scan("a = 2", ("b", "note")).to_arrow()
        self.assertEqual(newest.to_pylist(), [{"b": 1, "note": None}] * 2)
        for where in ("a = 1", "note IS NULL"):
            self.assertRaisesRegex(BadRequestError, "@3", self.table.load().scan(where, snapshot_id=3).to_arrow)
        self.assertEqual(len(self.table.load().scan("kg > 0", snapshot_id=3).to_arrow()), 2)
        earlier = self.table.load().catalog.load_table(f"default.{self.table.name}@3")
        self.assertEqual(earlier.scan("a = 1").to_arrow().to_pylist(), self.rows.to_pylist() * 2)

    def test_a_streams_snapshot_far_back_is_read_with_its_own_columns_or_refused(self) -> None:
        self.table.load().append(self.rows, {"ledgerline.app": "nightly", "ledgerline.epoch": "1"})
        self.change(rename={"a": "b", "b": "a"})
        with ThreadPoolExecutor(16) as threads:
            actions = [{"add": {"path": str(i), "size": 1}} for i in range(1000)]
            route = self.table.name + "/commits?schemaVersion=4"
            list(threads.map(lambda add: call("POST", route, add), actions, timeout=300))

        self.assertRaisesRegex(BadRequestError, "@3", self.table.load().scan(snapshot_id=3).to_arrow)

    def test_a_table_that_takes_no_appends_names_its_setting_before_a_file_is_written(self) -> None:
        table = Fixture({"a": "long"}, [])
        self.assertRaisesRegex(ValueError, "iceberg.appends=true", table.load().append, pa.table({"a": [1]}))
        self.assertEqual([each.name for each in table.folder.iterdir()], ["_ledgerline"])

    def test_appends_go_on_across_a_widening_and_are_refused_after_a_swap(self) -> None:
        stale = self.table.load()
        self.change(widen={"kg": "double"})
        stale.append(self.rows)
        self.assertEqual(len(self.table.load().scan(equal("kg", self.rows["kg"][0].as_py())).to_arrow()), 2)
        self.assertRaisesRegex(BadRequestError, "widened", self.table.load().scan("kg > 0.1").to_arrow)

        self.change(rename={"a": "b", "b": "a"})
        self.assertRaisesRegex(BadRequestError, "field ids", self.table.load().append, self.rows)


class NarrowerFilesTest(unittest.TestCase):
    """PyIceberg converts a literal to the type that each file has."""

    def tables(self, narrow: str, wide: str, values: pa.Array) -> list[Table]:
        """One that was widened after it got these values, and one that never had their type."""
        widened, other = Fixture({"x": narrow}, []), Fixture({"x": wide}, [])
        call("PATCH", widened.name, {"properties": {"iceberg.appends": "true"}})
        widened.load().append(pa.table({"x": values}))
        call("PATCH", widened.name, {"changeColumns": {"widen": {"x": wide}}})
        file = other.folder / "narrow.parquet"
        pq.write_table(pa.table({"x": values}), file)
        present = values.drop_null().to_pylist()
        bounds = {"minValues": {"x": min(present)}, "maxValues": {"x": max(present)}}
        other.commit(file, {"numRecords": len(values), "nullCount": {"x": values.null_count}, **bounds}, {})
        return [widened.load(), other.load()]

    def test_a_filter_that_would_be_misjudged_is_refused(self) -> None:
        for table in self.tables("integer", "long", pa.array([-(2**31), 2**31 - 1, None], pa.int32())):
            for where in (
                "x < $",
                "x != $",
                "x != -$",
                "not (x > $)",
                "not (x = $)",
                "x in (1, $)",
                "x not in (1, -$)",
            ):
                scan = table.scan(where.replace("$", "3000000000"))
                self.assertRaisesRegex(BadRequestError, "PyIceberg would", scan.to_arrow)
            self.assertEqual(len(table.scan("x > 3000000000 or x > 0").to_arrow()), 1)
        for table in self.tables("float", "double", pa.array([0.1, 0.7], pa.float32())):
            for where in ("x > 0.1", "x < 0.7", "x != 0.1", "not (x <= 0.1)"):
                self.assertRaisesRegex(BadRequestError, "PyIceberg would", table.scan(where).to_arrow)
            for where in ("x >= 0.1", "x <= 0.7", "x > 0.05", "x < 0.75"):
                self.assertEqual(len(table.scan(where).to_arrow()), 2)

    def test_a_filter_that_says_what_holds_for_nulls_is_served(self) -> None:
        for table in self.tables("integer", "long", pa.array([1, 2, None], pa.int32())):
            self.assertEqual(len(table.scan("x != -3000000000 and x is not null").to_arrow()), 2)
            self.assertEqual(len(table.scan("x < 3000000000 or x is null").to_arrow()), 3)
            self.assertEqual(len(table.scan("x > 1 and x < 3000000000").to_arrow()), 1)
            scan = table.scan("x > -3000000000 and x < 3000000000")
            self.assertRaisesRegex(BadRequestError, "PyIceberg would", scan.to_arrow)

    def test_a_decimal_with_more_digits_than_a_file_has_is_refused_with_the_cause(self) -> None:
        for table in self.tables("decimal(5,2)", "decimal(9,2)", pa.array([1, 2], pa.decimal128(5, 2))):
            for where in ("x < 9999999.99", "x > -1000.00", "x in (1.00, 1000.00)"):
                self.assertRaisesRegex(BadRequestError, "'x' with fewer digits", table.scan(where).to_arrow)
            self.assertEqual(len(table.scan("x < 999.99").to_arrow()), 2)
            self.assertEqual(len(table.scan("x > 1000.00").to_arrow()), 0)

    def test_files_without_such_rows_or_with_the_wide_type_stop_none(self) -> None:
        table = self.tables("integer", "long", pa.array([1, 2], pa.int32()))[0]
        table.append(pa.table({"x": [3000000000, 0, None]}))

        self.assertEqual(len(table.scan("x in (1, 3000000000)").to_arrow()), 2)
        self.assertEqual(len(table.scan("x < 3000000000").to_arrow()), 3)


class FloatsTest(unittest.TestCase):
    """Arrow skips row groups by bounds that leave NaN out, and its lists tell the zeros apart."""

    def tables(self, *files: list[float]) -> list[Table]:
        """One of floats that PyIceberg appended, and one of doubles whose column was renamed."""
        appended, renamed = Fixture({"kg": "float"}, []), Fixture({"was": "double"}, [])
        call("PATCH", appended.name, {"properties": {"iceberg.appends": "true"}})
        for values in files:
            appended.load().append(pa.table({"kg": pa.array(values, pa.float32())}))
            file = renamed.folder / f'é "{uuid.uuid4()}.parquet'
            pq.write_table(pa.table({"was": values}), file, use_dictionary=False, use_byte_stream_split=True)
            renamed.commit(file, None, {})
        call("PATCH", renamed.name, {"changeColumns": {"rename": {"was": "kg"}}})
        return [appended.load(), renamed.load()]

    def test_a_nan_that_the_footer_leaves_out_is_found(self) -> None:
        for table in self.tables([1.0, float("nan")], [1.0, 1.0]):
            for where in ("kg != 1", "kg is nan", "kg not in (1, 2)", "not (kg < 5)", "not (kg is not nan)"):
                self.assertEqual(str(table.scan(where).to_arrow()["kg"].to_pylist()), "[nan]", where)
                self.assertEqual(table.scan(where).count(), 1, where)
            self.assertEqual(len(table.scan("kg != 2").to_arrow()), 4)

    def test_and_so_in_a_plan_whose_vectors_fill_several_files(self) -> None:
        table = Fixture({"kg": "double"}, [])
        first = table.add(pa.table({"kg": [1.0, float("nan")]}))
        names = [f"{i:0>240}" for i in range(700)]
        for name in names:
            (table.folder / name).hardlink_to(first)
        actions = "\n".join(json.dumps({"add": {"path": name, "size": first.stat().st_size}}) for name in names)
        urllib.request.urlopen(f"{COORDINATOR}/v1/tables/{table.name}/commits", actions.encode()).close()
        scan = table.load().scan("kg != 1")

        self.assertEqual(len({file.file_path for task in scan.plan_files() for file in task.delete_files}), 2)
        self.assertEqual(len(scan.to_arrow()), 701)

    def test_a_store_that_takes_no_vector_stops_only_the_files_with_a_nan(self) -> None:
        table = Fixture({"kg": "double"}, [])
        (table.folder / "_staging").touch()
        table.add(pa.table({"kg": [1.0, 2.0]}))
        self.assertEqual(len(table.load().scan("kg != 1").to_arrow()), 1)

        file = table.add(pa.table({"kg": [1.0, float("nan")]}))
        self.assertRaisesRegex(BadRequestError, f"{file.name} may hold NaN", table.load().scan("kg != 1").to_arrow)

    def test_other_filters_go_on_skipping_row_groups(self) -> None:
        for table in self.tables([1.0, float("nan")]):
            for where in ("kg = 1", "kg > 0", "kg in (1, 2)", "kg is not nan", "kg is not null"):
                self.assertEqual([task.delete_files for task in table.scan(where).plan_files()], [set()], where)

    def test_an_append_is_refused_if_its_partitions_differ_only_in_the_sign_of_a_zero(self) -> None:
        for name, kind in (("float", pa.float32()), ("double", pa.float64())):
            table = Fixture({"id": "long", "kg": name, "port": "string"}, ["kg", "port"])
            call("PATCH", table.name, {"properties": {"iceberg.appends": "true"}})
            zeros = pa.table({"id": [1, 2], "kg": pa.array([0.0, -0.0], kind)})

            alike = zeros.append_column("port", pa.nulls(2, pa.string()))
            self.assertRaisesRegex(BadRequestError, "both 0.0 and -0.0", table.load().append, alike)
            table.load().append(zeros.append_column("port", pa.array(["0.0", "-0.0"])))
            self.assertEqual(table.load().scan().count(), 2)

    def test_a_list_finds_its_zero(self) -> None:
        for table in self.tables([0.0, 0.0], [-1.0, 0.0, 1.0]):
            self.assertEqual(len(table.scan("kg in (0.0, 7.5)").to_arrow()), 3)
            self.assertEqual(len(table.scan("kg not in (0, 7)").to_arrow()), 2)

    def test_a_list_is_refused_a_file_with_the_other_zero(self) -> None:
        for stored, listed in ((-0.0, "0.0"), (0.0, "-0.0")):
            for table in self.tables([1.0], [stored, 2.0]):
                for test in ("in", "not in"):
                    scan = table.scan(f"kg {test} ({listed}, 7.5)")
                    self.assertRaisesRegex(BadRequestError, "Test 'kg = 0' apart", scan.to_arrow)
                self.assertEqual(len(table.scan("kg = 0 or kg in (7.5, 8.5)").to_arrow()), 1)


class AbsentColumnsTest(unittest.TestCase):
    def test_a_file_without_a_column_is_filtered_like_one_of_nulls_or_is_refused(self) -> None:
        table = Fixture({"id": "long"}, [])
        call("PATCH", table.name, {"properties": {"iceberg.appends": "true"}})
        table.load().append(pa.table({"id": [1]}))
        call("PATCH", table.name, {"addColumns": [{"name": "s", "type": "string"}]})
        self.assertEqual(len(table.load().scan("s != 'a'").to_arrow()), 0)
        table.add(pa.table({"id": [2, 3, 4], "s": [None, "a", "b"]}))

        for where, ids in {
            "s != 'a'": [4],
            "not (s < 'b' or id > 9)": [4],
            "s not like 'a%' and id > 0": [4],
            "s != 'a' or s is null": [1, 2, 4],
            "s = 'b' or id < 3": [1, 2, 4],
            "(s != 'a' and s is not null) or id = 1": [1, 4],
        }.items():
            self.assertCountEqual(table.load().scan(where).to_arrow()["id"].to_pylist(), ids, where)
        self.assertRaisesRegex(BadRequestError, "IS NOT NULL", table.load().scan("s != 'a' or id = 3").to_arrow)


class AppendTest(unittest.TestCase):
    def setUp(self) -> None:
        self.table = Fixture({"id": "long", "kg": "double", "hour": "integer"}, ["hour"])
        call("PATCH", self.table.name, {"properties": {"iceberg.appends": "true"}})

    def rows(self, *ids: int) -> pa.Table:
        hours = pa.array([each % 2 for each in ids], pa.int32())
        return pa.table({"id": pa.array(ids, pa.int64()), "kg": pa.array([1.0] * len(ids), "double"), "hour": hours})

    def ids(self) -> list[int]:
        return sorted(self.table.load().scan().to_arrow()["id"].to_pylist())

    def test_writers_that_loaded_the_same_version_do_not_conflict(self) -> None:
        writers = [self.table.load() for _ in range(8)]
        with ThreadPoolExecutor(8) as threads:
            list(threads.map(lambda i: writers[i].append(self.rows(i)), range(8), timeout=120))

        self.assertEqual(self.ids(), list(range(8)))
        self.assertIn(3, writers[3].scan().to_arrow()["id"].to_pylist())

    def test_a_transaction_of_appends_is_one_version(self) -> None:
        with self.table.load().transaction() as both:
            both.append(self.rows(1, 2))
            both.append(self.rows())
            both.append(self.rows(3))

        self.assertEqual(self.ids(), [1, 2, 3])
        self.assertEqual(call("GET", self.table.name)["version"], 2)

    def test_whatever_is_no_append_fails_and_changes_nothing(self) -> None:
        self.table.load().append(self.rows(1, 2))
        changes: list[Callable[[Table], object]] = [
            lambda table: table.overwrite(self.rows(3)),
            lambda table: table.delete("id = 1"),
            lambda table: table.dynamic_partition_overwrite(self.rows(3)),
            lambda table: table.upsert(self.rows(1).set_column(1, "kg", [[2.0]]), ["id"]),
            lambda table: table.append(self.rows(3), branch="other"),
        ]
        for change in changes:
            self.assertRaisesRegex(Exception, "appends", change, self.table.load())
        self.assertEqual(self.ids(), [1, 2])

    def test_a_nan_is_not_hidden_by_a_maximum(self) -> None:
        self.table.load().append(self.rows(1, 3).set_column(1, "kg", [[1.0, float("nan")]]))

        for where, files in (("kg%3E5", 1), ("kg%3C1", 0), ("id%3E3", 0)):
            with urllib.request.urlopen(f"{COORDINATOR}/v1/tables/{self.table.name}/files?where={where}") as plan:
                self.assertEqual(json.loads(plan.readlines()[-1])["end"]["files"], files)

    def test_a_numbered_batch_is_taken_once(self) -> None:
        for epoch in (0, 1, 1, 0, 2):
            self.table.load().append(self.rows(epoch), {"ledgerline.app": "job", "ledgerline.epoch": str(epoch)})

        self.assertEqual(self.ids(), [0, 1, 2])

    def test_an_epoch_skips_no_append_beside_its_own(self) -> None:
        def send(other: int) -> None:
            with self.table.load().transaction() as both:
                both.append(self.rows(1), {"ledgerline.app": "job", "ledgerline.epoch": "1"})
                both.append(self.rows(other))

        send(2)
        self.assertRaisesRegex(BadRequestError, "without an epoch", send, 3)
        self.assertEqual(self.ids(), [1, 2])

    def test_the_next_epoch_lands_from_a_table_that_was_loaded_before_the_last(self) -> None:
        for epoch, writer in enumerate([self.table.load(), self.table.load()]):
            writer.append(self.rows(epoch), {"ledgerline.app": "job", "ledgerline.epoch": str(epoch)})

        self.assertEqual(self.ids(), [0, 1])

    def test_a_rollback_to_the_writers_own_snapshot_is_refused(self) -> None:
        writer = self.table.load()
        writer.append(self.rows(1))
        own = writer.snapshots()[-1].snapshot_id
        self.table.load().append(self.rows(2))

        rollback = writer.refresh().manage_snapshots().set_current_snapshot(own)
        self.assertRaisesRegex(BadRequestError, "rollback", rollback.commit)
        self.assertEqual(writer.scan(snapshot_id=own).to_arrow()["id"].to_pylist(), [1])

    def test_each_part_of_a_request_is_honoured_or_refused(self) -> None:
        def send(*parts: Any) -> None:
            transaction = self.table.load().transaction()
            transaction.append(self.rows(1))
            first = tuple(part for part in parts if isinstance(part, update.SetSnapshotRefUpdate))
            transaction._updates = first + transaction._updates
            transaction._requirements += tuple(part for part in parts if part not in first)
            transaction.commit_transaction()

        schema_id = self.table.load().schema().schema_id
        for part in (
            update.SetSnapshotRefUpdate.model_validate({"ref-name": "main", "type": "branch", "snapshot-id": 0}),
            update.AssertCreate(),
            update.AssertRefSnapshotId.model_validate({"ref": "audited", "snapshot-id": 1}),
            update.AssertCurrentSchemaId.model_validate({"current-schema-id": schema_id + 1}),
        ):
            with self.subTest(repr(part)):
                self.assertRaisesRegex(Exception, "Nothing was written", send, part)
        send(update.AssertCurrentSchemaId.model_validate({"current-schema-id": schema_id}))
        self.assertEqual(self.ids(), [1])

    def test_a_file_that_does_not_fit_is_refused_with_the_reason(self) -> None:
        file = self.table.folder / "added.parquet"
        fitting = self.rows(1)
        for swapped, reason in (
            (fitting.rename_columns(["id", "kh", "hour"]), "has a column 'kh'"),
            (fitting.rename_columns(["kg", "id", "hour"]), "stores the column 'id' as a double"),
            (self.rows(2), "with another value"),
            (self.rows(1, 3, 5), "is no Parquet file of"),
        ):
            pq.write_table(fitting, file, store_schema=False)
            adding = self.table.load().transaction()
            adding.add_files([str(file)], check_duplicate_files=False)
            pq.write_table(swapped, file, store_schema=False)
            self.assertRaisesRegex(BadRequestError, reason, adding.commit_transaction)
        self.assertEqual(self.ids(), [])


class NullListsTest(unittest.TestCase):
    """PyIceberg turns a null list or map of structs into an empty one, when it reads and when it writes."""

    def cases(self) -> list[tuple[Fixture, list[pa.Table]]]:
        """Tables, each with rows in which such a list is filled, empty and null."""
        box = {"type": "struct", "fields": [{"name": "w", "type": "long"}]}
        boxes = {"type": "array", "elementType": box}
        stored = pa.struct({"w": pa.int64()})
        shapes: list[tuple[object, pa.DataType, list[list[object]]]] = [
            (boxes, pa.list_(stored), [[[{"w": 3}, None]], [[]], [None]]),
            (
                {"type": "map", "keyType": "string", "valueType": box},
                pa.map_(pa.string(), stored),
                [[[("k", {"w": None})]], [[]], [None]],
            ),
            (
                {"type": "struct", "fields": [{"name": "in", "type": boxes}]},
                pa.struct({"in": pa.list_(stored)}),
                [[{"in": [{"w": 3}]}, None], [{"in": []}], [{"in": None}]],
            ),
        ]
        cases = []
        for kind, arrow_type, (filled, empty, null) in shapes:
            table = Fixture({"id": "long", "v": kind}, [])
            call("PATCH", table.name, {"properties": {"iceberg.appends": "true"}})
            columns = [pa.array(filled * 50 + last, arrow_type) for last in (filled, empty, null)]
            cases.append((table, [pa.table({"id": range(len(column)), "v": column}) for column in columns]))
        return cases

    def test_a_read_is_refused_only_if_it_would_meet_one(self) -> None:
        for table, (filled, empty, null) in self.cases():
            table.load().append(filled)
            table.add(empty)
            for _ in ("pages are read", "pages are remembered"):
                found = table.load().scan().to_arrow().to_pylist()
                self.assertCountEqual(found, filled.to_pylist() + empty.to_pylist())

            file = table.add(null)
            self.assertRaisesRegex(BadRequestError, file.name + ".* null list", table.load().scan().to_arrow)
            self.assertEqual(table.load().scan(selected_fields=("id",)).count(), len(found) + len(null))

    def test_lists_that_are_not_selected_or_not_rebuilt_stop_no_read(self) -> None:
        boxes = {"type": "array", "elementType": {"type": "struct", "fields": [{"name": "w", "type": "long"}]}}
        order = {"type": "struct", "fields": [{"name": "n", "type": "long"}, {"name": "boxes", "type": boxes}]}
        table = Fixture({"order": order, "shelves": {"type": "array", "elementType": boxes}}, [])
        lists = [None, [{"w": 3}]]
        table.add(pa.table({"order": [{"n": 1, "boxes": each} for each in lists], "shelves": [lists, None]}))

        def read(name: str) -> list[object]:
            return list(table.load().scan(selected_fields=(name,), case_sensitive=False).to_arrow()[0].to_pylist())

        self.assertEqual(read("order.n"), [{"n": 1}] * 2)
        self.assertEqual(read("shelves"), [lists, None])
        for name in ("*", "order", "ORDER.Boxes", "order.boxes.w", "order.boxes.element.w"):
            self.assertRaisesRegex(BadRequestError, "null list", read, name)

    @known_bug("pyiceberg-null-lists", BadRequestError, "has an empty list or map of structs")
    def test_lists_that_are_truly_empty_are_appended_without_a_property(self) -> None:
        table, (_, empty, _) = self.cases()[0]
        table.load().append(empty)

        self.assertEqual(table.load().scan().count(), len(empty))

    def test_an_append_is_refused_if_it_may_have_had_one(self) -> None:
        for table, (_, empty, null) in self.cases():
            self.assertRaisesRegex(BadRequestError, "may have been null", table.load().append, null)

            table.load().append(empty, {"ledgerline.no-null-lists": "true"})
            pq.write_table(empty, table.folder / "own.parquet")
            table.load().add_files([str(table.folder / "own.parquet")], check_duplicate_files=False)
            self.assertEqual(table.load().scan().to_arrow().to_pylist(), empty.to_pylist() * 2)


class SmallIntegersTest(unittest.TestCase):
    """Iceberg shows a byte or a short as an integer."""

    def test_a_short_fits_in_lists_that_are_all_empty(self) -> None:
        box = {"type": "struct", "fields": [{"name": "count", "type": "short"}]}
        table = Fixture({"boxes": {"type": "array", "elementType": box, "containsNull": True}}, [])
        call("PATCH", table.name, {"properties": {"iceberg.appends": "true"}})
        schema = pa.schema({"boxes": pa.list_(pa.struct({"count": pa.int32()}))})
        stated = {"ledgerline.no-null-lists": "true"}

        table.load().append(pa.table({"boxes": [[]]}, schema), stated)
        wide = pa.table({"boxes": [[], [{"count": 40_000}]]}, schema)
        self.assertRaisesRegex(BadRequestError, "is a short", table.load().append, wide, stated)
        self.assertEqual(table.load().scan().to_arrow().to_pylist(), [{"boxes": []}])

    def test_a_partition_value_out_of_range_is_refused_by_name(self) -> None:
        table = Fixture({"dock": "byte"}, ["dock"])
        call("PATCH", table.name, {"properties": {"iceberg.appends": "true"}})

        with self.assertRaisesRegex(BadRequestError, "300 in the partition column 'dock', which is a byte"):
            table.load().append(pa.table({"dock": pa.array([300], pa.int32())}))


class AppendedTextTest(unittest.TestCase):
    def append(self, length: int, **options: Any) -> Table:
        """Text at the end of a list, cut after so many bytes. With options for pyarrow, it comes by add_files."""
        table = Fixture({"ports": {"type": "array", "elementType": "string", "containsNull": True}}, [])
        call("PATCH", table.name, {"properties": {"iceberg.appends": "true"}})
        ports = pa.array(["Köln".encode(), None, b"", "Köln".encode(), "Köln".encode()[:length]]).view(pa.string())
        rows = pa.table({"ports": pa.ListArray.from_arrays([0, 2, 2, 5], ports)})
        if options:
            pq.write_table(rows, table.folder / "a.parquet", use_dictionary=False, **options)
            table.load().add_files([str(table.folder / "a.parquet")], check_duplicate_files=False)
        else:
            table.load().append(rows)
        return table.load()

    def test_text_that_is_not_utf8_is_refused_in_every_encoding(self) -> None:
        forms = itertools.product(("PLAIN", "DELTA_LENGTH_BYTE_ARRAY", "DELTA_BYTE_ARRAY"), ("1.0", "2.0"))
        for options in [{}, *({"column_encoding": name, "data_page_version": page} for name, page in forms)]:
            self.assertRaisesRegex(BadRequestError, "not UTF-8 in the column 'ports'", self.append, 2, **options)
            self.assertEqual(self.append(3, **options).scan().count(), 3)

    @known_bug("iceberg-appended-text-that-is-not-utf8", AssertionError, "BadRequestError not raised")
    def test_and_in_every_compression(self) -> None:
        self.assertRaisesRegex(BadRequestError, "not UTF-8", self.append, 2, compression="brotli")


class PyIcebergTest(unittest.TestCase):
    def test_files_without_a_committed_count_are_counted(self) -> None:
        table = Fixture({"id": "long"}, [])
        for rows in (100, 0, 10):
            table.add(pa.table({"id": pa.array(range(rows), pa.int64())}))

        for _ in ("footers are read", "footers are remembered"):
            self.assertEqual(table.load().scan().count(), 110)
            self.assertEqual(table.load().scan(row_filter="id < 5").count(), 10)
            self.assertEqual(pl.scan_iceberg(table.load()).select(pl.len()).collect().item(), 110)

    def test_a_file_that_cannot_be_counted_is_refused(self) -> None:
        table = Fixture({"id": "long"}, [])
        file = table.add(pa.table({"id": [1]}))
        file.unlink()

        with self.assertRaisesRegex(BadRequestError, file.name):
            table.load().scan().count()

    def test_a_column_of_another_type_is_refused(self) -> None:
        for kind, stored in {
            "decimal(9,2)": pa.array([Decimal("1.234")], pa.decimal128(9, 3)),
            "byte": pa.array([300], pa.int32()),
            "long": pa.array([datetime(2026, 12, 1)]),
            "timestamp": pa.array([1], pa.timestamp("ns", "UTC")),
        }.items():
            with self.subTest(kind):
                table = Fixture({"id": "long", "v": kind}, [])
                table.add(pa.table({"id": pa.array([1], pa.int32()), "v": stored}))

                with self.assertRaisesRegex(BadRequestError, "stores the column 'v' as"):
                    table.load().scan().to_arrow()
                self.assertEqual(table.load().scan(selected_fields=("id",)).to_arrow().to_pylist(), [{"id": 1}])

    def test_the_legacy_calendar_is_refused_unless_statistics_rule_out_old_values(self) -> None:
        first = datetime(1900, 1, 1, tzinfo=UTC)
        for kind, value, minimum, served in (
            ("date", date(1582, 10, 15), "1582-10-15", True),
            ("date", date(1582, 10, 14), "1582-10-04", False),
            ("date", date(2026, 12, 1), None, False),
            ("timestamp", first, "1900-01-01T00:00:00Z", True),
            ("timestamp", first.replace(year=1899), "1899-01-01T00:00:00Z", False),
        ):
            with self.subTest(value=value):
                table = Fixture({"v": kind}, [])
                file = table.folder / "old.parquet"
                pq.write_table(pa.table({"v": [value]}, metadata={"org.apache.spark.version": "2.4.8"}), file)
                table.commit(file, minimum and {"minValues": {"v": minimum}}, {})

                if served:
                    self.assertEqual(table.load().scan().to_arrow().to_pylist(), [{"v": value}])
                else:
                    self.assertRaisesRegex(BadRequestError, "legacy calendar", table.load().scan().to_arrow)

    def test_a_filter_on_decimals_from_old_arrow_is_refused(self) -> None:
        table = Fixture({"price": "decimal(5,2)"}, [])
        file = table.add(pa.table({"price": pa.array([Decimal("2.00")], pa.decimal128(5, 2))}))
        writer = pq.read_metadata(file).created_by.encode()
        file.write_bytes(file.read_bytes().replace(writer, b"parquet-cpp version 1.5.1".ljust(len(writer))))

        self.assertEqual(len(table.load().scan().to_arrow()), 1)
        self.assertRaisesRegex(BadRequestError, "false bounds", table.load().scan("price = 2.00").to_arrow)

    def test_a_filter_on_wide_decimals_is_served_only_from_writers_that_order_them(self) -> None:
        prices = pa.table({"price": pa.array([Decimal("2.00")], pa.decimal128(30, 2))})
        table = Fixture({"price": "decimal(30,2)"}, [])
        table.add(prices)
        self.assertEqual(len(table.load().scan("price = 2.00").to_arrow()), 1)

        pl.DataFrame(prices).write_parquet(table.folder / "polars.parquet")
        table.commit(table.folder / "polars.parquet", None, {})
        self.assertRaisesRegex(BadRequestError, "false bounds", table.load().scan("price = 2.00").to_arrow)

    def test_int96_is_served_only_within_the_range_of_nanoseconds(self) -> None:
        for year, is_bounded, served in (
            (2026, True, True),
            (2026, False, True),
            (9999, False, False),
            (9999, True, False),
            (1, True, False),
        ):
            with self.subTest(year=year, is_bounded=is_bounded):
                table = Fixture({"v": "timestamp"}, [])
                value = datetime(year, 12, 31, tzinfo=UTC)
                file = table.folder / "int96.parquet"
                pq.write_table(pa.table({"v": [value]}), file, use_deprecated_int96_timestamps=True)
                bound = {"v": value.isoformat()}
                table.commit(file, is_bounded and {"minValues": bound, "maxValues": bound}, {})

                if served:
                    self.assertEqual(table.load().scan().to_arrow().to_pylist(), [{"v": value}])
                else:
                    self.assertRaisesRegex(BadRequestError, "as INT96", table.load().scan().to_arrow)

    def test_a_list_whose_element_has_an_id_is_read_by_deltas_ids_or_refused(self) -> None:
        element = pa.field("element", pa.string(), metadata={"PARQUET:field_id": "7"})
        stored = pa.schema([pa.field("tags", pa.list_(element), metadata={"PARQUET:field_id": "1"})])
        tags = {"type": "array", "elementType": "string"}
        plain = Fixture({"tags": tags}, [])
        mapped = Fixture({"tags": tags}, [], {"delta.columnMapping.nested.ids": {"tags.element": 7}})
        for table in (plain, mapped):
            table.add(pa.table({"tags": [["a"]]}, stored))

        self.assertRaisesRegex(BadRequestError, "'element' in 'tags' has 7", plain.load().scan().to_arrow)
        self.assertEqual(mapped.load().scan().to_arrow().to_pylist(), [{"tags": ["a"]}])

    def test_a_stored_partition_column_of_another_type_is_refused(self) -> None:
        table = Fixture({"part": "decimal(9,2)"}, ["part"])
        table.add(pa.table({"part": [1.5]}), part="1.50")

        self.assertRaisesRegex(BadRequestError, "stores the column 'part' as", table.load().scan().to_arrow)

    def test_int96_values_in_a_list_are_read_to_see_whether_they_can_be_served(self) -> None:
        codecs = ("none", "snappy", "gzip", "zstd", "lz4")
        for year, codec, pages, coded in itertools.product((2026, 9999), codecs, ("1.0", "2.0"), (True, False)):
            with self.subTest(year=year, codec=codec, pages=pages, coded=coded):
                table = Fixture({"id": "long", "times": {"type": "array", "elementType": "timestamp"}}, [])
                early = [{"id": i, "times": [datetime(1700 + i, 1, 1, tzinfo=UTC), None]} for i in range(300)]
                rows = [*early, {"id": 0, "times": None}, {"id": 0, "times": [datetime(year, 12, 1, tzinfo=UTC)]}]
                file = table.folder / "int96.parquet"
                pq.write_table(
                    pa.Table.from_pylist(rows),
                    file,
                    use_deprecated_int96_timestamps=True,
                    compression=codec,
                    data_page_version=pages,
                    use_dictionary=coded,
                    row_group_size=200,
                    data_page_size=100,
                    write_batch_size=20,
                )
                table.commit(file, None, {})

                if year == 2026:
                    self.assertEqual(table.load().scan().to_arrow().to_pylist(), rows)
                else:
                    self.assertRaisesRegex(BadRequestError, "'times' as INT96", table.load().scan().to_arrow)

    def test_a_file_that_holds_another_partition_value_is_refused(self) -> None:
        for kind, (arrow_type, told, untold) in PARTITIONS.items():
            for committed, stored in itertools.permutations(told + untold, 2):
                with self.subTest(kind, committed=committed, stored=stored):
                    table = Fixture({"part": kind, "id": "long"}, ["part"])
                    table.add(
                        pa.table({"part": pa.array([committed, stored], arrow_type), "id": [1, 2]}), part=committed
                    )

                    self.assertRaisesRegex(BadRequestError, "'part' with another value", table.load().scan().to_arrow)
                    self.assertEqual(len(table.load().scan(selected_fields=("id",)).to_arrow()), 2)

    def test_a_stored_partition_column_without_statistics_is_refused(self) -> None:
        for encoding, problem in (("PLAIN", "with another value"), ("DELTA_BINARY_PACKED", "without statistics")):
            table = Fixture({"part": "long"}, ["part"])
            file = table.folder / "bare.parquet"
            rows = pa.table({"part": [2]})
            pq.write_table(rows, file, write_statistics=False, use_dictionary=False, column_encoding=encoding)
            table.commit(file, None, {"part": 1})

            self.assertRaisesRegex(BadRequestError, problem, table.load().scan().to_arrow)

    def test_a_partition_column_that_bounds_cannot_confirm_is_read(self) -> None:
        nan, long_text = float("nan"), "x" * 1000
        layouts: list[dict[str, Any]] = [
            {},
            {"use_dictionary": False, "compression": "zstd"},
            {"data_page_version": "2.0", "write_statistics": False},
        ]
        split = {"use_dictionary": False, "use_byte_stream_split": True}
        cases: list[tuple[str, object, str | None, object]] = [
            ("double", 1.5, "1.5", nan),
            ("float", 1.5, "1.5", nan),
            ("double", nan, "NaN", 1.5),
            ("double", nan, "NaN", None),
            ("double", None, None, nan),
            ("double", float("inf"), "Infinity", nan),
            ("string", long_text, long_text, long_text + "y"),
        ]
        for kind, value, text, stray in cases:
            for layout, at in itertools.product(layouts + [split] * (kind != "string"), (None, 3, 69)):
                with self.subTest(kind, value=str(value)[:9], stray=str(stray)[:9], layout=layout, at=at):
                    table = Fixture({"part": kind}, ["part"])
                    file = table.folder / "a.parquet"
                    values = pa.array([stray if i == at else value for i in range(70)], PARTITIONS[kind][0])
                    sizes = {"row_group_size": 40, "data_page_size": 1, "write_batch_size": 20}
                    pq.write_table(pa.table({"part": values}), file, **sizes, **layout)
                    table.commit(file, None, {"part": text})

                    if at is None:
                        self.assertEqual(str(table.load().scan().to_arrow()["part"].to_pylist()), str([value] * 70))
                    else:
                        self.assertRaisesRegex(BadRequestError, "with another value", table.load().scan().to_arrow)

    def test_a_stray_partition_value_is_found_anywhere_in_a_long_page(self) -> None:
        strays = [(1.5, "double", float("nan")), (1.5, "double", None), ("a", "string", "b"), ("a", "string", "aa")]
        for (value, kind, stray), at in itertools.product(strays, (None, 0, 9, 500, 999, 1002)):
            with self.subTest(kind, stray=stray, at=at):
                table = Fixture({"part": kind}, ["part"])
                values = pa.array([stray if i == at else value for i in range(1003)], PARTITIONS[kind][0])
                pl.DataFrame(pa.table({"part": values})).write_parquet(table.folder / "a.parquet", statistics=False)
                table.commit(table.folder / "a.parquet", None, {"part": value})

                if at is None:
                    self.assertEqual(table.load().scan().count(), 1003)
                else:
                    self.assertRaisesRegex(BadRequestError, "with another value", table.load().scan().to_arrow)

    def test_the_readers_of_one_plan_take_turns_at_large_pages(self) -> None:
        table = Fixture({"part": "double"}, ["part"])
        file = table.folder / "a.parquet"
        rows = pa.table({"part": [1.5] * 700_000})
        pq.write_table(rows, file, use_dictionary=False, data_page_size=6 << 20, max_rows_per_page=len(rows))
        for i in range(300):
            os.link(file, table.folder / f"{i}.parquet")
            table.commit(table.folder / f"{i}.parquet", None, {"part": 1.5})

        self.assertEqual(len(list(table.load().scan().plan_files())), 300)

    def test_false_decimal_bounds_confirm_no_partition(self) -> None:
        for first in ("-1.50", "1.50"):
            table = Fixture({"part": "decimal(30,2)"}, ["part"])
            values = pa.array([Decimal(first)] + [Decimal("-1.50")] * 99_999, pa.decimal128(30, 2))
            pl.DataFrame(pa.table({"part": values})).write_parquet(table.folder / "a.parquet")
            table.commit(table.folder / "a.parquet", None, {"part": "-1.50"})

            if first == "-1.50":
                self.assertEqual(table.load().scan().to_arrow()["part"].unique().to_pylist(), [Decimal(first)])
            else:
                self.assertRaisesRegex(BadRequestError, "with another value", table.load().scan().to_arrow)

    def test_null_counts_from_polars_neither_refuse_nor_confirm_a_null_partition(self) -> None:
        for values in ([None, None, None], [None, "x"]):
            table = Fixture({"part": "string"}, ["part"])
            frame = pl.DataFrame({"part": values}, {"part": pl.String})
            frame.write_parquet(table.folder / "a.parquet", data_page_size=1)
            table.commit(table.folder / "a.parquet", None, {"part": None})

            if "x" in values:
                self.assertRaisesRegex(BadRequestError, "with another value", table.load().scan().to_arrow)
            else:
                self.assertEqual(table.load().scan().to_arrow()["part"].to_pylist(), values)

    def test_a_filter_is_refused_where_a_false_null_count_would_hide_rows(self) -> None:
        for values, kind, page_bytes in (
            ([None, "x"], pl.String(), 1),
            ([None, None, "x"], pl.String(), 1),
            ([None, None], pl.Enum(["x"]), None),
        ):
            table = Fixture({"note": "string"}, [])
            frame = pl.DataFrame({"note": values}, {"note": kind})
            frame.write_parquet(table.folder / "a.parquet", data_page_size=page_bytes)
            table.commit(table.folder / "a.parquet", None, {})
            filtered = table.load().scan(row_filter="note = 'x'")

            self.assertEqual(table.load().scan().to_arrow()["note"].to_pylist(), values)
            if values == [None, "x"]:
                self.assertRaisesRegex(BadRequestError, "false count of nulls", filtered.to_arrow)
            else:
                self.assertEqual(filtered.to_arrow().num_rows, sum(value == "x" for value in values))

    def test_a_false_null_count_without_bounds_hides_no_rows(self) -> None:
        table = Fixture({"note": "string"}, [])
        counts = {"null_count": True, "min": False, "max": False, "distinct_count": False}
        pl.DataFrame({"note": [None, "x"]}).write_parquet(
            table.folder / "a.parquet", data_page_size=1, statistics=counts
        )
        table.commit(table.folder / "a.parquet", None, {})

        try:
            self.assertEqual(table.load().scan(row_filter="note = 'x'").to_arrow().num_rows, 1)
        except BadRequestError as refusal:
            self.assertIn("false count of nulls", str(refusal))

    def test_only_is_null_is_refused_for_a_categorical_row_group_of_nulls(self) -> None:
        writers = (pq.write_table, lambda rows, file: pl.DataFrame(rows).write_parquet(file))
        for write, found in itertools.product(writers, (0, 1)):
            table = Fixture({"plain": "string", "port": "string"}, [])
            port = pa.array([None, "x" if found else None], pa.string()).dictionary_encode()
            write(pa.table({"plain": pa.nulls(2, pa.string()), "port": port}), table.folder / "a.parquet")
            table.commit(table.folder / "a.parquet", None, {})

            for served, count in (("plain IS NULL", 2), ("port IS NOT NULL", found), ("port = 'x'", found)):
                self.assertEqual(table.load().scan(row_filter=served).to_arrow().num_rows, count)
            for nulls in ("port IS NULL", "NOT (port IS NOT NULL)", "port IS NULL OR port = 'y'"):
                scan = table.load().scan(row_filter=nulls)
                if found:
                    self.assertEqual(scan.to_arrow().num_rows, 1)
                else:
                    self.assertRaisesRegex(BadRequestError, "'port' as a categorical", scan.to_arrow)

    @known_bug("pyiceberg-like-on-categoricals", pa.ArrowNotImplementedError, "starts_with")
    def test_like_finds_the_rows_of_a_categorical_column(self) -> None:
        table = Fixture({"port": "string"}, [])
        table.add(pa.table({"port": pa.array(["Hull", "Leith"]).dictionary_encode()}))

        self.assertEqual(table.load().scan("port LIKE 'H%'").to_arrow()["port"].to_pylist(), ["Hull"])

    def test_a_sound_enum_of_nulls_is_served_in_a_struct_and_in_any_compression(self) -> None:
        struct = {"type": "struct", "fields": [{"name": "port", "type": "string"}, {"name": "n", "type": "long"}]}
        rows = pl.select(c=pl.struct(port=pl.lit(None, pl.Enum(["x"])), n=pl.int_range(5)))
        for compression in ("zstd", "brotli"):
            table = Fixture({"c": struct}, [])
            rows.write_parquet(table.folder / "a.parquet", compression=compression)
            table.commit(table.folder / "a.parquet", None, {})

            for served, count in (("c.n = 3", 1), ("c.n IS NULL", 0), ("c.port = 'x'", 0)):
                self.assertEqual(table.load().scan(row_filter=served).to_arrow().num_rows, count)
            self.assertRaisesRegex(BadRequestError, "categorical", table.load().scan("c.port IS NULL").to_arrow)

    def test_true_decimal_bounds_confirm_a_partition_whose_pages_are_not_read(self) -> None:
        table = Fixture({"part": "decimal(30,2)"}, ["part"])
        values = pa.array([Decimal("-1.50")], pa.decimal128(30, 2))
        pq.write_table(pa.table({"part": values}), table.folder / "a.parquet", compression="brotli")
        table.commit(table.folder / "a.parquet", None, {"part": "-1.50"})

        self.assertEqual(table.load().scan().to_arrow()["part"].to_pylist(), [Decimal("-1.50")])

    def test_values_that_only_the_dictionary_holds_contradict_no_partition(self) -> None:
        table = Fixture({"part": "string"}, ["part"])
        values = pa.DictionaryArray.from_arrays(pa.array([3] * 5, pa.int32()), list("abcde"))
        pq.write_table(pa.table({"part": values}), table.folder / "a.parquet", write_statistics=False)
        table.commit(table.folder / "a.parquet", None, {"part": "d"})

        self.assertEqual(table.load().scan().count(), 5)

    @known_bug("pyiceberg-extra-column", ValueError, "Could not find field with name: extra")
    def test_a_column_that_the_table_lacks_is_ignored(self) -> None:
        table = Fixture({"id": "long"}, [])
        table.add(pa.table({"id": [1], "extra": [2]}))

        self.assertEqual(table.load().scan().to_arrow().to_pylist(), [{"id": 1}])

    def test_a_table_is_read_at_the_version_that_was_loaded(self) -> None:
        table = Fixture({"id": "long"}, [])
        table.add(pa.table({"id": [1]}))
        loaded = table.load()
        for rows in (1, 2, 3):
            table.add(pa.table({"id": [2]}))

            self.assertEqual(loaded.scan().count(), rows)
            self.assertEqual(loaded.refresh().scan().count(), rows + 1)

    def test_a_table_that_was_loaded_before_a_drop_does_not_read_the_next_of_its_name(self) -> None:
        loaded = self.load_and_replace()

        self.assertRaisesRegex(BadRequestError, "Load it again", loaded.scan().to_arrow)
        self.assertRaisesRegex(BadRequestError, "Load it again", loaded.scan(snapshot_id=1).to_arrow)
        self.assertEqual(loaded.catalog.load_table(loaded.name()).scan().to_arrow().to_pylist(), [{"id": 2}])

    def test_a_client_whose_cookies_are_dropped_must_name_its_version(self) -> None:
        table = Fixture({"id": "long"}, [])
        table.add(pa.table({"id": [1]}))
        loaded: Any = table.load()
        table.add(pa.table({"id": [2]}))
        loaded.catalog._session.cookies.clear()

        self.assertRaisesRegex(BadRequestError, "cookie", loaded.scan().to_arrow)
        self.assertEqual(loaded.scan(snapshot_id=1).count(), 1)

    def test_a_scan_has_a_cookie_while_another_thread_is_taking_in_a_loads_reply(self) -> None:
        table = Fixture({"id": "long"}, [])
        table.add(pa.table({"id": [1]}))
        loaded: Any = table.load()
        table.add(pa.table({"id": [2]}))
        cookies = loaded.catalog._session.cookies
        # A client drops the expired cookies first, and stores the new ones later.
        cookies.set_cookie = lambda cookie: None
        loaded.catalog.load_table(loaded.name())
        del cookies.set_cookie

        self.assertEqual(loaded.scan().count(), 1)
        for rows in (3, 4, 5):
            table.add(pa.table({"id": [rows]}))
            self.assertEqual(loaded.refresh().scan().count(), rows)
        self.assertLessEqual(len([cookie for cookie in cookies if cookie.name != "ledgerline-several-versions"]), 2)

    def test_asking_whether_a_table_exists_does_not_load_it_again(self) -> None:
        loaded = self.load_and_replace()

        self.assertTrue(loaded.catalog.table_exists(loaded.name()))
        self.assertFalse(loaded.catalog.table_exists("default.missing"))
        self.assertFalse(loaded.catalog.table_exists(("other", loaded.name()[-1])))
        self.assertRaisesRegex(BadRequestError, "Load it again", loaded.scan().to_arrow)

    def test_an_old_table_is_refused_even_after_its_catalog_has_loaded_the_new_one(self) -> None:
        loaded = self.load_and_replace()
        for _ in range(3):
            reborn = loaded.catalog.load_table(loaded.name())

        self.assert_stopped(loaded)
        for where in ("id > 0", "id < 0"):
            self.assertRaisesRegex(ValueError, "load_this_table_again", loaded.scan(where, snapshot_id=1).to_arrow)
        self.assertEqual(reborn.scan().to_arrow().to_pylist(), [{"id": 2}])
        self.assertEqual(reborn.scan(snapshot_id=1).to_arrow().to_pylist(), [{"id": 2}])

    def test_an_older_table_of_the_same_catalog_fails_until_it_is_refreshed(self) -> None:
        for partition_by in ([], ["day"]):
            with self.subTest(partition_by):
                table = Fixture({"id": "long", "day": "long"}, partition_by)
                rows = [{"id": 1, "day": 7}, {"id": 2, "day": 7}]
                partition = dict.fromkeys(partition_by, 7)
                table.add(pa.Table.from_pylist(rows[:1]), **partition)
                old = table.load()
                self.assertEqual(len(list(old.scan().plan_files())), 1)
                table.add(pa.Table.from_pylist(rows[1:]), **partition)
                for _ in range(3):
                    new = old.catalog.load_table(old.name())

                self.assert_stopped(old)
                self.assertEqual(old.scan(snapshot_id=1).to_arrow().to_pylist(), rows[:1])
                for handle in (new, old.refresh()):
                    self.assertCountEqual(handle.scan().to_arrow().to_pylist(), rows)
                    self.assertEqual([handle.scan(where).count() for where in ("true", "id = 2", "day = 8")], [2, 1, 0])
                    self.assertEqual(len(handle.scan(limit=1).to_arrow()), 1)
                    for frame in (pl.scan_iceberg(handle), pl.scan_iceberg(handle, reader_override="pyiceberg")):
                        self.assertEqual(frame.sort("id").collect().to_dicts(), rows)
                        self.assertEqual(frame.select(pl.len()).collect().item(), 2)

    def test_an_older_table_does_not_take_a_newer_ones_empty_plan(self) -> None:
        table = Fixture({"id": "long"}, [])
        file = table.add(pa.table({"id": [1]}))
        old = table.load()
        call("POST", table.name + "/commits", {"remove": {"path": file.name}})
        new = old.catalog.load_table(old.name())

        self.assert_stopped(old)
        self.assertEqual((len(new.scan().to_arrow()), new.scan().count()), (0, 0))

    def test_a_store_that_takes_no_guard_stops_only_scans_that_need_one(self) -> None:
        table = Fixture({"id": "long"}, [])
        (table.folder / "_staging").touch()
        loaded = table.load()
        table.add(pa.table({"id": [1]}))

        self.assertRaisesRegex(BadRequestError, "new catalog object", loaded.refresh().scan().count)
        self.assertEqual((loaded.scan(snapshot_id=1).count(), table.load().scan().count()), (1, 1))

    def assert_stopped(self, table: Table) -> None:
        frame = pl.scan_iceberg(table, reader_override="pyiceberg")
        reads: list[Callable[[], object]] = [
            table.scan().to_arrow,
            table.scan().count,
            table.scan(limit=1).to_arrow,
            table.scan("false").to_arrow,
            lambda: table.scan().to_arrow_batch_reader().read_next_batch(),
            frame.collect,
            frame.select(pl.len()).collect,
            pl.scan_iceberg(table).collect,
            pl.scan_iceberg(table).select(pl.len()).collect,
        ]
        for read in reads:
            self.assertRaisesRegex(Exception, "load_this_table_again", read)

    def load_and_replace(self) -> Table:
        table = Fixture({"id": "long"}, [])
        table.add(pa.table({"id": [1]}))
        loaded = table.load()
        urllib.request.urlopen(urllib.request.Request(f"{COORDINATOR}/v1/tables/{table.name}", method="DELETE")).close()
        call("PUT", table.name, {"schema": [{"name": "id", "type": "long"}]})
        table.folder = Path(call("GET", table.name)["location"])
        table.add(pa.table({"id": [2]}))
        return loaded

    def test_structs_and_columns_in_another_order_are_read_by_name(self) -> None:
        box = {"type": "struct", "fields": [{"name": "w", "type": "long"}]}
        table = Fixture({"id": "long", "kg": "long", "box": box}, [])
        table.add(pa.table({"kg": [7], "box": [{"w": 3}], "id": [1]}))

        self.assertEqual(table.load().scan().to_arrow().to_pylist(), [{"id": 1, "kg": 7, "box": {"w": 3}}])

    def test_every_partition_value_is_read_from_a_file_that_holds_it(self) -> None:
        for kind, (arrow_type, told, untold) in PARTITIONS.items():
            with self.subTest(kind):
                table = Fixture({"part": kind, "id": "long"}, ["part"])
                for index, value in enumerate(told + untold):
                    table.add(pa.table({"part": pa.array([value], arrow_type), "id": [index]}), part=value)
                self.assert_partitions(table.load(), told + untold)

    def test_a_partition_value_that_a_file_lacks_is_filled_in_or_refused(self) -> None:
        for kind, (_, told, untold) in PARTITIONS.items():
            with self.subTest(kind):
                table = Fixture({"part": kind, "id": "long"}, ["part"])
                for index, value in enumerate(told):
                    table.add(pa.table({"id": [index]}), part=value)
                self.assert_partitions(table.load(), told)

                for value in untold:
                    table.add(pa.table({"id": [len(told)]}), part=value)
                    with self.assertRaisesRegex(BadRequestError, "does not hold the partition column 'part'"):
                        table.load().scan(row_filter=equal("part", value)).to_arrow()
                others = table.load().scan(selected_fields=("id",)).to_arrow()
                self.assertEqual(len(others), len(told + untold))

    def assert_partitions(self, table: Table, values: list[object]) -> None:
        rows = [{"part": value, "id": index} for index, value in enumerate(values)]
        self.assertEqual(table.scan().to_arrow().sort_by("id").to_pylist(), rows)
        self.assertEqual(pl.scan_iceberg(table, reader_override="pyiceberg").collect().sort("id").to_dicts(), rows)
        for row in rows:
            self.assertEqual(table.scan(row_filter=equal("part", row["part"])).to_arrow().to_pylist(), [row])

    def test_a_filter_on_a_column_that_is_neither_selected_nor_in_the_file_is_refused(self) -> None:
        table = Fixture({"id": "long", "day": "date", "port": "string"}, ["day", "port"])
        table.add(pa.table({"id": [1]}), day=date(2026, 12, 1), port=None)

        with self.assertRaisesRegex(BadRequestError, "Add it to selected_fields"):
            table.load().scan("day = '2026-12-01'", ("id",)).to_arrow()
        with self.assertRaisesRegex(BadRequestError, "Add it to selected_fields"):
            table.load().scan("day = '2026-12-01'", ()).count()
        self.assertEqual(len(table.load().scan("day = '2026-12-01' AND port IS NULL", ("id", "day")).to_arrow()), 1)

    def test_polars_own_reader_never_takes_a_null_partition_for_a_value(self) -> None:
        numbered = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})])
        for kind, (_, told, _) in PARTITIONS.items():
            for value in told:
                with self.subTest(kind, value=value):
                    table = Fixture({"id": "long", "part": kind}, ["part"])
                    table.add(pa.table({"id": [1]}, numbered), part=value)
                    try:
                        self.assertEqual(pl.scan_iceberg(table.load()).collect().rows(), [(1, value)])
                    except pl.exceptions.ComputeError:
                        self.assertIsNone(value)


if __name__ == "__main__":
    unittest.main()
