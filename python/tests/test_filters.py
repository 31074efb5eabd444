"""A query on a scan gives what the same query gives on the library's own copy of the rows."""

import copy
import math
import pickle
import random
import unittest
from datetime import date, datetime
from decimal import Decimal
from typing import Any

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import rig
from test_scan import COMPARISONS, packed_bytes

import ledgerline

FLOATS = [math.nan, -math.nan, -0.0, 0.0, 1.0, 2.5, math.inf, -math.inf]
VALUES: dict[str, tuple[pa.DataType, list[Any]]] = {
    "n": (pa.int64(), [-1, 0, 1, 7, 2**40]),
    "part": (pa.int32(), [0, 1, 2]),
    "x": (pa.float64(), FLOATS),
    "f": (pa.float32(), FLOATS),
    "two\nlines": (pa.string(), ["", "a", "it's", "é"]),
    "day": (pa.date32(), [date(1969, 12, 31), date(2026, 12, 1), date(2026, 12, 2)]),
    "wall": (pa.timestamp("us"), [datetime(1969, 12, 31, 23, 59, 59, 5), datetime(2026, 12, 1)]),
    "price": (pa.decimal128(6, 2), [Decimal("-0.10"), Decimal(0), Decimal("12.50")]),
    "flag": (pa.bool_(), [True, False]),
}
SQL_TYPES = {"x": "::DOUBLE", "f": "::FLOAT", "box.w": "::DOUBLE"}


def random_rows(draw: random.Random, count: int) -> pa.Table:
    columns = {name: pa.array(draw.choices([*some, None], k=count), kind) for name, (kind, some) in VALUES.items()}
    boxes = draw.choices([None, {"w": None}, *({"w": each} for each in FLOATS)], k=count)
    return pa.table({"id": range(count), **columns, "box": boxes})


def random_sql(draw: random.Random) -> str:
    def column() -> tuple[str, list[str]]:
        name = draw.choice([*VALUES, "x", "f", "box.w"])
        texts = [str(each).replace("'", "''") for each in VALUES.get(name, VALUES["x"])[1]]
        return name if "." in name else f'"{name}"', [f"'{each}'{SQL_TYPES.get(name, '')}" for each in texts]

    def term() -> str:
        name, values = column()
        one, other = draw.sample(values, 2)
        compared = f"{name} {draw.choice(['=', '<>', '<', '<=', '>', '>='])} {one}"
        return draw.choice(
            [compared, compared, f"NOT ({compared})", f"({compared} OR {name} = {other})", f"{name} IS NULL"]
            + [f"{name} IN ({one}, {other})", f"{name} NOT IN ({one}, {other})", f"{name} IS NOT NULL"]
            + [f"({name} IS NULL OR {compared})", f"{name} BETWEEN {one} AND {other}"]
            + [f"{name} IS NOT DISTINCT FROM {one}", f"{name} IS DISTINCT FROM {one}"]
        )

    where, (key, _) = " AND ".join(term() for _ in range(draw.randint(1, 2))), column()
    order = f"{key} {draw.choice(['ASC', 'DESC'])} NULLS {draw.choice(['FIRST', 'LAST'])}"
    few = f"(SELECT {key} AS k FROM own WHERE id IN {tuple(draw.sample(range(40), 3))})"
    return "SELECT id FROM $rows " + draw.choice(
        [
            f"WHERE {where} ORDER BY id",
            f"WHERE {where} ORDER BY {order}, id LIMIT 9",
            f"ORDER BY {order}, id LIMIT 30",
            f"JOIN {few} ON {key} {draw.choice(['=', '=', 'IS NOT DISTINCT FROM', '<', '>='])} k ORDER BY id",
            f"WHERE {key} IN {few} AND {where} ORDER BY id",
        ]
    )


def random_predicate(draw: random.Random) -> pl.Expr:
    if draw.random() < 0.3:
        left, right = random_predicate(draw), random_predicate(draw)
        return draw.choice([left & right, left | right, ~left])
    name = draw.choice([*VALUES, "x", "f"])
    column, values = pl.col(name), draw.sample(VALUES[name][1], 2)
    listed = pl.Series(
        pa.array([*draw.choice([values, values, values, []]), *draw.choice([[], [None]])], VALUES[name][0])
    ).implode()
    among = column.is_in(listed, nulls_equal=draw.random() < 0.3)
    compare = draw.choice(COMPARISONS)
    return draw.choice(
        [compare(column, values[0]), ~compare(column, values[0]), among, ~among, column.is_null()]
        + [column.is_between(*map(pl.lit, values)), compare(pl.col("x"), pl.col("f")), compare(pl.col("x") * 2, 2)]
    )


def ids_of(frame: pl.LazyFrame, wanted: pl.Expr) -> list[int]:
    return frame.filter(wanted).select("id").collect()["id"].to_list()


class FiltersTest(rig.Cluster):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        rows = random_rows(random.Random(1), 60)
        table = cls.client.create_table("sample", rows, "part")
        for start in range(0, len(rows), 15):
            table.append(rows[start : start + 15])
        cls.scan = table.scan()
        cls.rows = cls.scan.to_table()

    def test_duckdb_gives_what_it_gives_on_its_own_table(self) -> None:
        engine = self.enterContext(duckdb.connect(config={"autoinstall_known_extensions": False}))
        engine.from_arrow(self.rows).create("own")
        engine.register("sample", self.scan.to_dataset())
        draw, refused = random.Random(rig.SEED), 0
        for _ in range(300 * rig.ROUNDS):
            sql = random_sql(draw)
            expected = engine.sql(sql.replace("$rows", "own")).fetchall()
            try:
                self.assertEqual(engine.sql(sql.replace("$rows", "sample")).fetchall(), expected, sql)
            except duckdb.Error as refusal:
                self.assertIn("what it means for a null", str(refusal), sql)
                refused += 1
        self.assertLess(refused, 10 * rig.ROUNDS)

    def test_polars_gives_what_it_gives_on_its_own_frame(self) -> None:
        draw, own = random.Random(rig.SEED), pl.DataFrame(self.rows)
        for _ in range(150 * rig.ROUNDS):
            wanted = random_predicate(draw)
            expected = own.select("id", passes=wanted).filter("passes")["id"].to_list()
            self.assertEqual(ids_of(self.scan.to_polars(), wanted), expected, wanted)
            try:
                self.assertEqual(ids_of(pl.scan_pyarrow_dataset(self.scan.to_dataset()), wanted), expected, wanted)
            except (ledgerline.BadRequestError, pl.exceptions.ComputeError) as refusal:
                self.assertIn("what it means for a null", str(refusal), wanted)
                self.assertRegex(str(wanted), r"(?s)is_in.*not\(\)")

    def test_polars_may_compare_tests_and_ask_whether_they_are_null(self) -> None:
        own, big, listed = pl.DataFrame(self.rows), pl.col("x") > 1, pl.col("n").is_in([1, 7])
        frame = pl.scan_pyarrow_dataset(self.scan.to_dataset())
        for wanted in (big != pl.col("flag"), big == (pl.col("n") < 7), big.is_null(), (~big).is_not_null()):
            expected = own.select("id", passes=wanted).filter("passes")["id"].to_list()
            self.assertEqual(ids_of(frame, wanted), expected, wanted)
        for wanted in (listed.is_null(), listed != pl.col("flag")):
            with self.assertRaisesRegex((ledgerline.BadRequestError, pl.exceptions.ComputeError), "to_polars"):
                ids_of(frame, wanted)

    @unittest.expectedFailure  # journal/filters-of-other-libraries.md
    def test_polars_may_give_a_constant_beside_nulls(self) -> None:
        frame = pl.scan_pyarrow_dataset(self.scan.to_dataset())
        self.assertEqual(frame.filter((pl.col("id") > 2) | pl.lit(True)).collect().height, len(self.rows))

    def test_a_filtered_dataset_keeps_its_filter_and_arrows_rules_wherever_it_goes(self) -> None:
        wanted = (pc.field("x") > 0) & (pc.field("n") != 7)
        expected = self.rows.filter(wanted)["id"].to_pylist()
        dataset = self.scan.to_dataset().filter(pc.field("x") > 0).filter(pc.field("n") != 7)
        for each in (dataset, copy.copy(dataset), copy.deepcopy(dataset), pickle.loads(pickle.dumps(dataset))):
            self.assertEqual(each.to_table(["id"])["id"].to_pylist(), expected)
            self.assertEqual(each.scanner().to_table()["id"].to_pylist(), expected)
            self.assertEqual(each.sort_by("id").to_table()["id"].to_pylist(), sorted(expected))
            with duckdb.connect(config={"autoinstall_known_extensions": False}) as engine:
                found = engine.from_arrow(each).filter("id >= 0").select("id").fetchall()
                self.assertEqual([id for (id,) in found], expected)

    def test_a_filter_by_position_means_the_scans_column(self) -> None:
        found = self.scan.to_dataset().to_table(["part", "id"], pc.field(0) == 1)
        self.assertEqual(found["id"].to_pylist(), [1])


class OrderTest(rig.Cluster):
    on_s3 = True

    def test_every_reading_of_a_version_has_one_order(self) -> None:
        rows = pa.table({"id": range(400), "hub": [id % 40 for id in range(400)]})
        table = self.client.create_table("loads", rows, "hub")
        for start in (200, 0, 300, 100):
            table.append(rows[start : start + 100])
        scan = table.scan()
        order = scan.to_table()["id"].to_pylist()
        self.assertEqual(sorted(order), list(range(400)))
        self.command("checkpoint", "loads")

        for each in (scan, table.scan(), pickle.loads(pickle.dumps(scan))):
            frame = each.to_polars()
            self.assertEqual(pl.concat([frame.head(150), frame.slice(150)]).collect()["id"].to_list(), order)
            self.assertEqual(each.to_dataset().to_table(["id"])["id"].to_pylist(), order)
        self.assertEqual(table.scan("id >= 90").to_table()["id"].to_pylist(), [id for id in order if id >= 90])

    def test_a_name_that_comes_to_hold_other_rows_is_read_anew(self) -> None:
        table = self.new_table(pa.schema([("id", pa.int64())]))
        folder = ledgerline._folder.open_folder(self.http("GET", table.name)["location"])
        for first in (0, 500_000):
            content = packed_bytes(pa.table({"id": pa.arange(first, first + 100_000)}))
            folder.create("a.parquet", content)
            self.http("POST", f"{table.name}/commits", {"add": {"path": "a.parquet", "size": len(content)}})
            self.assertEqual(table.scan(f"id = {first}").to_table()["id"].to_pylist(), [first])
