"""What scans read, and how they reach other libraries."""

import itertools
import math
import operator
import pickle
import random
import threading
import unittest
from collections.abc import Callable
from datetime import timedelta, timezone
from typing import Any
from unittest import mock

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import rig
from samples import EVERY_TYPE, SCALARS

import ledgerline
from ledgerline import _checksums, _folder
from ledgerline._requests import Job, results_of

IDS = pa.schema([("id", pa.int64())])
GROUP_ROWS = 20_000
GROUP_BYTES = 3 * 8 * GROUP_ROWS
COMPARISONS = [operator.eq, operator.ne, operator.lt, operator.le, operator.gt, operator.ge]
FLOATS = pa.table({"id": range(8), "x": [math.nan, 1, -math.nan, -0.0, 0.0, None, 2, math.inf]})
# DuckDB hands each of these to Arrow as a filter, under which other rows pass.
FLOAT_CLAUSES = [
    "WHERE x > 1",
    "WHERE x IN (0, 7)",
    "WHERE x <= 'nan'",
    "JOIN (SELECT x FROM own WHERE id IN (0, 4)) USING (x)",
]


def sorted_rows(groups: int) -> pa.Table:
    """Only the ids are in order. Each column takes 8 bytes a row."""
    numbers = pa.arange(0, groups * GROUP_ROWS)
    scattered = pc.bit_wise_and(pc.multiply(numbers, 0x9E3779B1), 2**32 - 1)
    return pa.table({"id": numbers, "key": scattered, "kg": pc.random(len(numbers), initializer=1)})


def random_filter(draw: random.Random, column: Callable[[str], Any], value: Callable[[pa.Array], Any]) -> Any:
    if draw.random() < 0.4:
        left, right = (random_filter(draw, column, value) for _ in range(2))
        return draw.choice([left & right, left | right, ~(left & right), ~left | right])
    name = draw.choice(SCALARS)
    values = EVERY_TYPE[name].take(draw.sample(range(5), 2)).combine_chunks()
    field = column(name)
    among = field.is_in(pl.Series(values).implode()) if isinstance(field, pl.Expr) else field.isin(values)
    return draw.choice([among, field.is_null(), *(compare(field, value(values[:1])) for compare in COMPARISONS)])


def ids(scan: ledgerline.Scan) -> list[int]:
    return sorted(scan.to_table()["id"].to_pylist())


def answers(source: object, **settings: str) -> list[Any]:
    """DuckDB's ids for each of FLOAT_CLAUSES, in the source, or else in its own copy of FLOATS."""
    with duckdb.connect(config={"autoinstall_known_extensions": False, **settings}) as engine:
        engine.from_arrow(FLOATS).create("own")
        engine.register("sample", engine.table("own") if source is None else source)
        return [engine.sql(f"SELECT id FROM sample {clause} ORDER BY id").fetchall() for clause in FLOAT_CLAUSES]


class ScanTest(rig.Cluster):
    def setUp(self) -> None:
        self.reads: list[tuple[object, int]] = []
        plain = _folder._LocalFile.read

        def counting(file: _folder._LocalFile, wanted: range) -> memoryview:
            self.reads.append((file, len(wanted)))
            return plain(file, wanted)

        self.enterContext(mock.patch.object(_folder._LocalFile, "read", counting))

    def cost(self) -> tuple[int, int]:
        """The files and bytes that were read since the last call."""
        reads, self.reads = self.reads, []
        return len({id(file) for file, _ in reads}), sum(size for _, size in reads)

    def packed(self, rows: pa.Table) -> ledgerline.Table:
        table, sink = self.new_table(rows.schema), pa.BufferOutputStream()
        with pq.ParquetWriter(
            sink, rows.schema, compression="none", use_dictionary=["port"], store_schema=False
        ) as out:
            out.write_table(rows, GROUP_ROWS)
            out.add_key_value_metadata(_checksums.BLANK_CLAIM)
        content = _checksums.with_checksums(memoryview(sink.getvalue()).cast("B"))
        (self.location(table) / "a.parquet").write_bytes(content)
        add = {"path": "a.parquet", "size": len(content), "stats": {"numRecords": len(rows)}}
        self.http("POST", f"{table.name}/commits", {"add": add})
        return table

    def test_only_the_needed_row_groups_and_columns_are_read(self) -> None:
        rows = sorted_rows(20)
        table = self.packed(rows)
        key = rows["key"][123_456].as_py()

        for where in ("id = 123456", "id IN (-1, 123456)", "NOT (id < 123456 OR id > 123456)"):
            self.assertEqual(table.scan(where).to_table(), rows[123_456:123_457])
            self.assertLess(self.cost()[1], 2 * GROUP_BYTES)
        self.assertEqual(table.scan(columns=["kg"]).to_table(), rows.select(["kg"]))
        self.assertLess(self.cost()[1], 11 * GROUP_BYTES)
        self.assertEqual(table.scan(f"key = {key}").to_table(), rows[123_456:123_457])
        self.assertLess(self.cost()[1], 12 * GROUP_BYTES)

    def test_damage_to_a_large_file_is_refused_or_changes_nothing(self) -> None:
        rows = sorted_rows(5)
        table = self.packed(rows)
        file = self.location(table) / "a.parquet"
        sound, refused = file.read_bytes(), []
        for at in [*range(0, len(sound), 20_011), *range(len(sound) - 2500, len(sound), 7)]:
            file.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
            try:
                self.assertEqual(table.scan("id BETWEEN 40000 AND 59999").to_table(), rows[40_000:60_000])
            except ledgerline.CorruptError:
                refused.append(at // GROUP_BYTES)
        self.assertEqual((refused.count(0), refused.count(2)), (0, 24))

    def test_deleted_rows_are_found_in_the_row_groups_that_are_read(self) -> None:
        table = self.packed(sorted_rows(5))
        self.command("alter", table.name, "--deletion-vectors")
        self.command("delete", table.name, "--where", "id IN (1, 60001, 80000)")
        self.assertTrue(table.scan().files[0].deletion_vector)
        self.assertEqual(ids(table.scan("id IN (60000, 60001, 80000, 80001)")), [60_000, 80_001])

    def test_the_first_rows_come_before_most_are_read(self) -> None:
        table = self.packed(sorted_rows(10))
        limits = {"_BATCH_BYTES": 1, "_FIRST_BYTES_AHEAD": 1}
        with mock.patch.multiple("ledgerline._reader", **limits):
            for first in (lambda scan: next(scan.to_batches()), lambda scan: scan.to_polars().head(5).collect()):
                self.assertEqual(list(first(table.scan())["id"][:1]), list(first(table.scan("id = 0"))["id"]))
                self.assertLess(self.cost()[1], 4 * GROUP_BYTES)

    def test_a_long_plan_is_fetched_in_parts_and_has_each_file_once(self) -> None:
        table = self.new_table(IDS)
        paths = [f"{random.randbytes(8).hex()}-{number}" for number in range(20_000)]
        self.http("POST", f"{table.name}/commits", *({"add": {"path": path, "size": 1}} for path in paths))
        for most_bytes in (100, 300_000):
            with mock.patch.multiple("ledgerline._plan", _FIRST_PART_BYTES=most_bytes, _FILES_PER_SPLIT=3000):
                self.assertEqual(sorted(file.path for file in table.scan().files), sorted(paths))

    def test_the_filters_and_columns_of_polars_and_duckdb_prune(self) -> None:
        table = self.new_table(EVERY_TYPE.schema, "id")
        table.append(EVERY_TYPE)
        frame, engine = table.scan().to_polars(), duckdb.connect(config={"autoinstall_known_extensions": False})
        engine.register("sample", table.scan().to_dataset())
        for wanted, sql, expected in (
            (pl.col("id") == 3, "id = 3", [3]),
            (pl.col("tiny").is_in([1, 127]) & pl.col("flag"), "tiny = 1 AND flag", [0]),
            (pl.col("text").str.starts_with("it's a/b=%"), "text = 'it''s a/b=%\\'", [0]),
            (pl.col("box").struct.field("inner").struct.field("s") == "a", "day = '2026-12-01'", [0]),
            (pl.col("small").is_between(0, 1, "left"), "price = 0", [2]),
            (pl.col("instant") == EVERY_TYPE["instant"][0].as_py(), "wall = '2026-12-01 08:00:00'", [0]),
        ):
            self.assertEqual(frame.filter(wanted).select("id").collect()["id"].to_list(), expected)
            self.assertEqual(self.cost()[0], 1, wanted)
            self.assertEqual(engine.sql(f"SELECT list(id) FROM sample WHERE {sql}").fetchall(), [(expected,)])
            self.assertEqual(self.cost()[0], 1, sql)

        wide = self.packed(sorted_rows(10)).scan()
        self.assertEqual(wide.to_polars().select(pl.col("id").max()).collect().item(), 199_999)
        self.assertEqual(engine.from_arrow(wide.to_dataset()).max("id").fetchall(), [(199_999,)])
        self.assertLess(self.cost()[1], 12 * GROUP_BYTES)

    def test_a_filter_finds_the_rows_that_its_library_finds_in_memory(self) -> None:
        table = self.new_table(EVERY_TYPE.schema, "id")
        table.append(EVERY_TYPE)
        scan, draw = table.scan("id < 9"), random.Random(3)
        for _ in range(80):
            wanted = random_filter(draw, pl.col, lambda values: pl.lit(pl.Series(values)).first())
            plain = random_filter(draw, pl.col, lambda values: pl.lit(values[0].as_py(), pl.Series(values).dtype))
            for each in (wanted, plain):
                found = scan.to_polars().filter(each).select("id").collect()["id"]
                self.assertEqual(sorted(found), pl.DataFrame(EVERY_TYPE).filter(each)["id"].to_list(), each)
            wanted = random_filter(draw, pc.field, lambda values: values[0])
            found = scan.to_dataset().to_table(["id"], wanted)["id"]
            self.assertEqual(sorted(found.to_pylist()), EVERY_TYPE.filter(wanted)["id"].to_pylist(), wanted)

    def floats(self) -> ledgerline.Scan:
        table = self.new_table(FLOATS.schema)
        for start in range(0, len(FLOATS), 2):
            table.append(FLOATS[start : start + 2])
        return table.scan()

    def test_pruning_keeps_the_nan_and_zeros_that_a_library_keeps(self) -> None:
        scan = self.floats()
        for compare, value in itertools.product(COMPARISONS, [1.0, 0.0, -0.0, math.inf, math.nan]):
            for wanted in (compare(pl.col("x"), value), ~compare(pl.col("x"), value)):
                found = scan.to_polars().filter(wanted).collect()["id"]
                self.assertEqual(sorted(found), pl.DataFrame(FLOATS).filter(wanted)["id"].to_list(), wanted)
            for wanted in (compare(pc.field("x"), value), ~compare(pc.field("x"), value)):
                found = scan.to_dataset().to_table(["id"], wanted)["id"]
                self.assertEqual(sorted(found.to_pylist()), FLOATS.filter(wanted)["id"].to_pylist(), wanted)

    def test_duckdb_filters_floats_as_on_its_own_tables(self) -> None:
        """Expected to fail: journal/bugs/duckdb-filters-floats-by-arrows-rules.md."""
        dataset = self.floats().to_dataset()
        self.assertEqual(answers(dataset), answers(FLOATS), "Plain Arrow must err in the same way.")
        with self.assertRaises(AssertionError, msg="The known bug no longer shows. Remove it from the known issues."):
            self.assertEqual(answers(dataset), answers(None))
        self.skipTest("Failed as expected, for the known bug duckdb-filters-floats-by-arrows-rules")

    def test_duckdb_filters_floats_rightly_if_it_keeps_its_filters(self) -> None:
        found = answers(self.floats().to_dataset(), disabled_optimizers="filter_pushdown,join_filter_pushdown")
        self.assertEqual(found, answers(None))

    def test_steps_that_cannot_prune_keep_their_meaning(self) -> None:
        table = self.packed(sorted_rows(2))
        frame, dataset = table.scan().to_polars(), table.scan().to_dataset()
        few, many = pc.field("id") < 3, list(range(-60_000, 2))

        self.assertEqual(frame.head(2).filter(pl.col("id") > 0).collect()["id"].to_list(), [1])
        self.assertEqual(frame.filter(pl.col("id") > 0).head(2).collect()["id"].to_list(), [1, 2])
        self.assertEqual(frame.filter(pl.col("id").cast(pl.Int8, strict=False).is_null()).collect().height, 39_872)
        self.assertEqual(frame.filter(pl.col("id").is_in(many)).select(pl.len()).collect().item(), 2)
        self.assertEqual(dataset.filter(few).count_rows(pc.field("id") * 2 > 0), 2)
        self.assertEqual(dataset.to_table({"n": pc.field("id") + 1}, few)["n"].to_pylist(), [1, 2, 3])
        self.assertEqual(ds.Scanner.from_dataset(dataset.filter(few)).count_rows(), 3)
        ds.write_dataset(dataset.filter(few), self.folder / "written", format="parquet")
        self.assertEqual(ds.dataset(self.folder / "written").count_rows(), 3)
        self.assertEqual(dataset.join(ds.dataset(pa.table({"id": [7]})), "id", join_type="inner").count_rows(), 1)

    def test_a_pickled_scan_keeps_its_version(self) -> None:
        table = self.new_table(IDS)
        table.append(pa.table({"id": [1, 2]}))
        scan = table.scan("id > 1")
        saved = pickle.dumps((scan, scan.to_dataset()))
        table.append(pa.table({"id": [3]}))
        self.assertEqual([ids(each) for each in pickle.loads(saved)], [[2], [2]])

    def test_a_warm_scan_takes_one_request_until_the_columns_change(self) -> None:
        table, replies = self.new_table(IDS), []
        table.append(pa.table({"id": [1]}))
        through = ledgerline.connect(self.proxy(self.url, "/tables/", lambda body: replies.append(body) or body))
        warm = through.table(table.name)
        warm.scan("id > 0")
        table.append(pa.table({"id": [2]}))
        replies.clear()

        self.assertEqual((ids(warm.scan("id > 0")), warm.scan().version, len(replies)), ([1, 2], 2, 2))
        self.http("PATCH", table.name, {"changeColumns": {"rename": {"id": "n"}}})
        self.assertEqual(warm.scan("n = 2").to_table().to_pylist(), [{"n": 2}])
        self.assertEqual(warm.scan("id = 2", 2).to_table().to_pylist(), [{"id": 2}])

    def test_a_look_up_gives_text_that_a_dictionary_codes(self) -> None:
        rows = sorted_rows(2)
        rows = rows.append_column("port", pa.array(["Hull", None, "Kiel", "Gdańsk"] * (len(rows) // 4)))
        found = self.packed(rows).scan("id IN (1, 2, 20003)").to_table()
        self.assertEqual(found, rows.take([1, 2, 20_003]))

    def test_a_tag_or_a_time_names_the_version(self) -> None:
        table = self.new_table(IDS)
        table.append(pa.table({"id": [1]}))
        then = table.history(1)[0].time
        self.http("PATCH", table.name, {"tags": {"first": 1}})
        table.append(pa.table({"id": [2]}))

        self.assertEqual(ids(table.scan(tag="first")), [1])
        for time in (then, then.astimezone(timezone(timedelta(hours=2))), then.isoformat(), str(then)[:-6]):
            self.assertEqual(ids(table.scan(timestamp=time)), [1])
        self.assertRaisesRegex(ledgerline.BadRequestError, "time zone", table.scan, timestamp=then.replace(tzinfo=None))
        self.assertRaisesRegex(ledgerline.BadRequestError, "only one", table.scan, version=1, tag="first")
        self.assertRaisesRegex(ledgerline.LedgerlineError, "second", table.scan, tag="second")


class RequestsTest(unittest.TestCase):
    def test_a_read_that_stalls_is_sent_again(self) -> None:
        released, stalls = threading.Event(), [True]
        self.addCleanup(released.set)

        def read(opened: str) -> str:
            return "late" if stalls and stalls.pop() and not released.wait(60) else f"{opened} and read"

        jobs = [Job("a", [(lambda none: "other", 1)]), Job("b", [(lambda none: "opened", 0), (read, 1)])]
        self.assertEqual(results_of(jobs), ["other", "opened and read"])
