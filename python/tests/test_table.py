"""Appends, scans and the log, against a coordinator on a directory."""

import itertools
import json
import random
import shutil
import socket
import subprocess
import sys
import tempfile
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import rig
from samples import EVERY_TYPE, SCALARS, shown

import ledgerline

IDS = pa.schema([("id", pa.int64())])
ONE = pa.table({"id": [1]})
NUMBERS = ["0", "-0.0", "1", "0.1", "0.105", "-128", "127.5", "12", "9223372036854775807", "-99.99"]
TIMES = ["DATE '2026-12-01'", "TIMESTAMP '2026-12-01 08:00:00'", "TIMESTAMP '1969-12-31 23:59:59.999999'"]
LITERALS = {
    **dict.fromkeys(["tiny", "small", "medium", "big", "cents"], NUMBERS),
    **dict.fromkeys(["wide", "box.w"], ["0", "0.1", "-1", "1e300", "'NaN'", "'-Infinity'"]),
    **dict.fromkeys(["day", "instant", "wall"], TIMES),
    **dict.fromkeys(["text", 'BOX."inner".s'], ["'a'", "'it''s a/b=%\\'", "'\uffff'", f"'{'😀' * 100}z'", "''"]),
    "flag": ["TRUE", "FALSE"],
}


def random_condition(draw: random.Random, depth: int = 2) -> str:
    maybe_not = draw.choice(["", "NOT "])
    if depth and draw.random() < 0.5:
        left, right = random_condition(draw, depth - 1), random_condition(draw, depth - 1)
        return draw.choice(["({})", "{}"]).format(f"{maybe_not}({left}) {draw.choice(['AND', 'OR'])} {right}")
    name = draw.choice(list(LITERALS))
    a, b = draw.choices([*LITERALS[name], "NULL"], k=2)
    operator = draw.choice(["=", "<>", "!=", "<", "<=", ">", ">="])
    terms = [f"{name} {operator} {a}", f"{a} {operator} {name}", f"{name} {maybe_not}BETWEEN {a} AND {b}"]
    terms += [
        f"{name} {maybe_not}IN ({a}, {b})",
        f"{name} IS {maybe_not}NULL",
        f"{name} IS {maybe_not}DISTINCT FROM {a}",
    ]
    return draw.choice(terms)


def ids(table: ledgerline.Table, where: str | None = None) -> list[int]:
    return sorted(table.scan(where, columns=["id"]).to_table()["id"].to_pylist())


def engine() -> duckdb.DuckDBPyConnection:
    connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2})
    return connection.execute("SET TimeZone = 'UTC'")


class TableTest(rig.Cluster):
    def register(self, table: ledgerline.Table, rows: pa.Table, add: dict[str, Any], **options: Any) -> None:
        """Commits a file as another writer would."""
        file = Path(add.get("root", self.location(table)), add["path"])
        pq.write_table(rows, file, **options)
        self.http("POST", f"{table.name}/commits", {"add": {**add, "size": file.stat().st_size}})

    def test_files_keep_paths_of_any_shape_and_have_the_statistics_that_were_asked_for(self) -> None:
        table = self.new_table(pa.schema([("id", pa.int64()), ("kg", pa.int64())]))
        self.assertEqual(table.files(), [])
        paths = ["é/part-0a1.x", "é/part-ff2.x", "é/ZÜRICH", "é/ZÖRICH", 'é/"{}"']
        stats = {"numRecords": 3, "minValues": {"id": 1, "kg": 2}}
        for path in paths:
            self.http("POST", f"{table.name}/commits", {"add": {"path": path, "size": 1, "stats": stats}})

        self.assertCountEqual(table.files(), [ledgerline.DataFile(path, 1, {}) for path in paths])
        for columns, expected in (["KG"], '{"numRecords":3,"minValues":{"kg":2}}'), ([], '{"numRecords":3}'):
            self.assertEqual({file.stats for file in table.files(stats_columns=columns)}, {expected})
        with self.assertRaisesRegex(ledgerline.BadRequestError, "'lb'"):
            table.files(stats_columns=["lb"])

    def test_conditions_match_the_rows_that_duckdb_finds(self) -> None:
        whole, by_row = self.new_table(EVERY_TYPE.schema), self.new_table(EVERY_TYPE.schema, "id")
        whole.append(EVERY_TYPE)
        by_row.append(EVERY_TYPE)
        by_group = self.new_table(EVERY_TYPE.schema)
        for size in (1, 2):
            self.register(by_group, EVERY_TYPE, {"path": f"{size}.parquet"}, row_group_size=size)
        oracle = engine()
        oracle.from_arrow(EVERY_TYPE).to_table("sample")
        draw = random.Random(7)
        for where in [random_condition(draw) for _ in range(150)]:
            expected = [n for n, holds in oracle.sql(f"SELECT id, {where} FROM sample").fetchall() if holds]
            self.assertEqual((ids(whole, where), ids(by_row, where)), (expected, expected), where)
            self.assertEqual(ids(by_group, where), sorted(2 * expected), where)

    def test_literals_are_exact_and_statistics_hide_no_row(self) -> None:
        tables = [self.new_table(EVERY_TYPE.schema, *by) for by in ([], ["id"], SCALARS)]
        cases = {
            "single = 0.1": [0],
            "single IN (0, 'NaN')": [2, 3],
            "single > 1e39": [3],
            "single < -1e400 OR single = 1e-60": [1],
            "wide = 9007199254740993": [],
            "wide < 9007199254740993": [0, 1, 2],
            "big = 9007199254740993": [0],
            "big < 'NaN' AND tiny > -1e30": [0, 1, 2, 3],
            f"price < -{'9' * 36}.98": [1],
            "price IN ('0.1', 12, 0.001)": [0, 3],
            "instant = '2026-12-01T09:00:00+01:00'": [0],
            "wall > '1969-12-31 23:59:59.9999985' AND day < '1970-01-01'": [2],
            "text LIKE 'Gda_sk_'": [1],
            "text LIKE '%=!%\\' ESCAPE '!'": [0],
            "text NOT LIKE '%z'": [0, 1, 2],
            "raw = X'6162' OR raw > 'z'": [0, 2],
            "flag": [0, 2],
            "flag IS NOT TRUE": [1, 3, 4],
            "NOT `flag` AND 1 = 1": [1, 3],
            "tags IS NULL AND fees IS NULL AND box IS NULL": [4],
            "id NOT IN (1, NULL) OR FALSE OR 2 <> 2": [],
            "TRUE": [0, 1, 2, 3, 4],
            "(" * 99 + "id = 1" + ")" * 99: [1],
        }
        for table in tables:
            table.append(EVERY_TYPE)
        tables.append(self.new_table(EVERY_TYPE.schema))
        self.register(tables[-1], EVERY_TYPE, {"path": "a.parquet"}, row_group_size=1)
        for table in tables:
            for where, expected in cases.items():
                self.assertEqual(ids(table, where), expected, where)
        self.assertEqual(len(tables[1].scan("box.w = -1").files), 2)
        self.assertEqual(len(tables[1].scan("instant = '2026-12-01 08:00:00'").files), 1)
        for where, named in {
            "id + 1 = 2": r"\+",
            "id = 1 -- one": "--",
            "id ISNULL": "ISNULL",
            "(id) = 1": "in parentheses",
            "day = CAST('2026-12-01' AS DATE)": "CAST",
        }.items():
            self.assertRaisesRegex(ledgerline.BadRequestError, named, tables[0].scan, where)

    def test_rows_that_do_not_fit_are_refused_before_anything_is_written(self) -> None:
        needed = pa.struct([pa.field("n", pa.int64(), nullable=False)])
        schema = EVERY_TYPE.schema.set(0, pa.field("id", pa.int64(), nullable=False)).append(pa.field("need", needed))
        table = self.new_table(schema, "text")
        cases: list[tuple[str, Any, str]] = [
            ("id", pa.array([None], pa.int64()), "NOT NULL"),
            ("need", [{"n": None}], "'need.n' is NOT NULL"),
            ("other", [1], "no column 'other'"),
            ("ID", [1], "twice"),
            ("box", [{"x": 1}], "no column 'box.x'"),
            ("tiny", [128], "cannot hold 128"),
            ("big", [1.5], "cannot hold 1.5"),
            ("big", pa.array([2**63], pa.uint64()), "cannot hold"),
            ("big", ["1"], "string in the rows"),
            ("big", pa.array([1], pa.duration("s")), "duration"),
            ("flag", [1], "int64 in the rows"),
            ("single", [0.1], "cannot hold 0.1"),
            ("wide", [2**53 + 1], "cannot hold"),
            ("cents", [Decimal("0.001")], "cannot hold"),
            ("cents", [100], "cannot hold"),
            ("instant", [datetime(2026, 1, 1)], "with a time zone"),
            ("wall", [datetime(2026, 1, 1, tzinfo=UTC)], "without a time zone"),
            ("wall", pa.array([1], pa.timestamp("ns")), "cannot hold"),
            ("day", [datetime(2026, 1, 1, 8)], "cannot hold"),
            ("text", [b"\xff"], "not UTF-8"),
            ("text", [""], "empty value"),
            ("tags", [[1]], "'tags.element'"),
            ("fees", [[{"key": "a", "value": None}] * 2], "same key twice"),
        ]
        for name, values, problem in cases:
            rows = pa.table({"id": [1], "text": ["a"], name: values})
            with self.subTest(name, values=values):
                self.assertRaisesRegex(ledgerline.SchemaError, problem, table.append, rows)
        self.assertRaisesRegex(ledgerline.SchemaError, "partition column 'text'", table.append, ONE)
        self.assertRaisesRegex(ledgerline.SchemaError, "NOT NULL", table.append, pa.table({"text": ["a"]}))
        self.assertRaises(ledgerline.SchemaError, table.append, 5)
        noon = datetime(2026, 1, 1, 12)
        for times in ([noon.date(), noon], [noon, noon.replace(tzinfo=UTC)], [pd.Timestamp(1), None], [noon, 0]):
            frame = pd.DataFrame({"id": 1, "text": "a", "wall": pd.Series(times, dtype=object)})
            self.assertRaisesRegex(ledgerline.SchemaError, "'wall' (mixes|has)", table.append, frame)
        self.assertEqual([each.name for each in self.location(table).iterdir()], ["_ledgerline"])
        self.assertEqual(table.append(pa.table({"id": [1, 2], "text": ["a", "a"], "need": [None, {"n": 1}]})), 1)

    def test_frames_and_slices_keep_their_values(self) -> None:
        for rows in (pl.DataFrame(EVERY_TYPE), pa.concat_tables([EVERY_TYPE[3:], EVERY_TYPE[1:3], EVERY_TYPE[:1]])):
            table = self.new_table(EVERY_TYPE.schema)
            table.append(rows)
            self.assertEqual(shown(table.scan().to_table()), shown(EVERY_TYPE))
        times = pd.to_datetime(["2026-12-01 09:00", "2026-12-02 00:00"]).as_unit("ns")
        given = {"ID": [8, 9], "tiny": [1, None], "cents": [0.1, 3], "text": pd.Categorical(["a", "b"])}
        frame = pd.DataFrame({**given, "instant": times.tz_localize("Europe/Warsaw"), "day": times.normalize()})
        table.append(frame.set_index("ID"))
        table.append(pl.DataFrame({"id": [10], "text": ["c"]}, {"id": pl.UInt8, "text": pl.Categorical}))

        found = table.scan("id IN (8, 10)", columns=["tiny", "cents", "text", "instant", "day"]).to_table()
        self.assertEqual(
            [list(row.values()) for row in found.sort_by("text").to_pylist()],
            [
                [1, Decimal("0.1"), "a", datetime(2026, 12, 1, 8, tzinfo=UTC), date(2026, 12, 1)],
                [None, None, "c", None, None],
            ],
        )

    def test_objects_that_arrow_would_change_are_refused(self) -> None:
        day, wall = date(2026, 1, 1), datetime(2026, 1, 2, 8, 30)
        for values in (
            [day, 46023.0],
            [day, wall],
            [wall, 46023.5],
            [wall, wall.replace(tzinfo=UTC)],
            [1.5, True],
        ):
            table = self.new_table(pa.table({"v": values[:1]}).schema)
            objects = pd.Series(values, dtype=object, name="v")
            for rows in (objects.to_frame(), objects.astype("category").to_frame(), objects.map(lambda v: {"v": v})):
                with self.subTest(rows):
                    self.assertRaises(ledgerline.SchemaError, table.append, rows)
            table.append(pd.DataFrame({"v": pd.Series([values[0], None, float("nan")], dtype=object)}))
            self.assertEqual(table.scan().to_table()["v"].to_pylist(), [values[0], None, None])

    def test_objects_are_judged_as_arrow_reads_them(self) -> None:
        day, wall = date(2026, 1, 1), datetime(2026, 1, 2, 8, 30)
        table = self.new_table(pa.table({"v": [{"day": day}]}).schema)
        self.assertRaises(ledgerline.SchemaError, table.append, pd.DataFrame({"v": [{b"day": day}, {b"day": wall}]}))
        table.append(pd.DataFrame({"v": [{"day": pa.scalar(day)}]}))
        self.assertEqual(table.scan().to_table()["v"].to_pylist(), [{"day": day}])

    def test_numpy_values_that_arrow_would_change_are_refused(self) -> None:
        np = sys.modules["numpy"]
        for kind, changed, kept in (
            (pa.list_(pa.int64()), [np.ma.masked_equal([1, -999], -999)], [np.ma.masked_equal([1], -999)]),
            (pa.float64(), [np.float16(2.5), 7], [np.float32(0.1), 7]),
        ):
            with self.subTest(kind):
                table = self.new_table(pa.schema([("v", kind)]))
                self.assertRaises(ledgerline.SchemaError, table.append, pd.Series(changed, dtype=object).to_frame("v"))
                self.assertEqual(table.append(pd.Series(kept, dtype=object).to_frame("v")), 1)

    def test_a_nested_categorical_is_read_from_several_row_groups(self) -> None:
        table = self.new_table(pa.schema([("stop", pa.struct([("port", pa.string())]))]))
        rows = pa.table(
            {"stop": pa.StructArray.from_arrays([pa.array(["Hull", "Kiel"]).dictionary_encode()], ["port"])}
        )
        self.register(table, rows, {"path": "a.parquet"}, row_group_size=1)
        self.assertEqual(table.scan().to_table().to_pylist(), rows.to_pylist())

    def test_a_footer_has_no_bounds_that_leave_a_nan_out(self) -> None:
        rows = pa.Table.from_pylist([{"kg": n, "box": {"w": 2.0, "all": [n]}, "id": 1} for n in (1.0, float("nan"))])
        rows = rows.append_column("m", pa.array([[("a", float("nan"))], None], pa.map_(pa.string(), pa.float32())))
        table = self.new_table(rows.schema)
        table.append(rows)
        group = pq.read_metadata(self.location(table) / table.files()[0].path).row_group(0)
        self.assertEqual([group.column(i).is_stats_set for i in range(6)], [False, True, False, True, True, False])
        self.assertNotIn("notice", self.command("verify", table.name, "--data").lower())

    def test_lists_of_lists_of_maps_may_all_be_empty(self) -> None:
        schema = pa.schema({"legs": pa.list_(pa.list_(pa.map_(pa.string(), pa.int64())))})
        table = self.new_table(schema)
        table.append(pa.table({"legs": [[], None]}, schema))
        self.assertEqual(table.scan().to_table()["legs"].to_pylist(), [[], None])

    def test_an_index_with_data_is_never_dropped(self) -> None:
        table = self.new_table(pa.schema([("id", pa.int64()), ("wall", pa.timestamp("us"))]))
        series = pd.DataFrame({"id": [1, 2]}, pd.date_range("2026-12-01", periods=2))
        numbered = series.reset_index(drop=True)
        for frame in (series, pd.concat({"north": numbered})):
            self.assertRaisesRegex(ledgerline.SchemaError, "index has no name", table.append, frame)
        self.assertEqual([table.append(each) for each in (series[:0], numbered.iloc[[1, 0]])], [0, 1])
        table.append(series.rename_axis("wall"))
        self.assertEqual(ids(table, "wall = '2026-12-02'"), [2])

    def test_binary_takes_bytes_and_not_the_addresses_of_objects(self) -> None:
        table = self.new_table(pa.schema([("raw", pa.binary())]))
        objects = pl.DataFrame({"raw": pl.Series([b"ab"], dtype=pl.Object)})
        self.assertRaisesRegex(ledgerline.SchemaError, "'raw' holds Python objects", table.append, objects)
        table.append(pa.table({"raw": pa.array([b"ab"], pa.binary_view()).dictionary_encode()}))
        self.assertEqual(table.scan().to_table()["raw"].to_pylist(), [b"ab"])

    def test_text_beyond_32_bit_offsets_is_refused_and_its_parts_fit(self) -> None:
        frame = pl.DataFrame({"id": [0, 1], "text": ["a" * 2**20, "b"]})[[0] * 2049 + [1]]
        table = self.new_table(pa.schema([("id", pa.int64()), ("text", pa.string())]), "id")
        self.assertRaisesRegex(ledgerline.SchemaError, "'text' holds over 2 GiB", table.append, frame)
        chunks = [pa.table(part).cast(table.schema()) for part in (frame[:1], frame[-1:])]
        rows = pa.concat_tables([chunks[0]] * 2049 + [chunks[1]])
        self.assertRaisesRegex(ledgerline.SchemaError, "over 2 GiB", table.append, rows)
        table.append(pa.table(frame).cast(table.schema().set(1, pa.field("text", pa.large_string())))[-1:])
        self.assertEqual(table.scan().to_table(), chunks[1])

    def test_duckdb_polars_and_pandas_read_the_dataset(self) -> None:
        table = self.new_table(EVERY_TYPE.schema, "flag")
        self.assertEqual(table.scan().to_dataset().to_table(), table.schema().empty_table())
        table.append(EVERY_TYPE)
        dataset = table.scan("id <> 2").to_dataset()

        self.assertEqual(shown(dataset.to_table()), shown(EVERY_TYPE.take([0, 1, 3, 4])))
        self.assertEqual(engine().from_arrow(dataset).filter("id > 0").sum("id").fetchall(), [(8,)])
        self.assertEqual(pl.scan_pyarrow_dataset(dataset).filter(pl.col("flag")).collect()["id"].to_list(), [0])
        self.assertEqual(dataset.to_table(columns=["id"]).to_pandas()["id"].sum(), 8)
        self.assertEqual(sum(map(len, table.scan("id <> 2").to_batches())), 4)

    def test_a_program_that_stops_reading_early_exits(self) -> None:
        table = self.new_table(IDS, "id")
        table.append(pa.table({"id": range(100)}))
        program = f"""if True:
            import duckdb, ledgerline
            scan = ledgerline.connect("{self.url}").table("{table.name}").scan()
            batches, rows = scan.to_batches(), scan.to_dataset()
            print(len(next(batches)), len(duckdb.sql("FROM rows LIMIT 1").fetchall()), len(rows.head(1)))
        """
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program], timeout=120), b"1 1 1\n")

    def test_damage_is_found_wherever_it_lies(self) -> None:
        table = self.new_table(IDS)
        table.append(pa.table({"id": range(20_000)}))
        scan = table.scan()
        file = self.location(table) / scan.files[0].path
        sound = file.read_bytes()
        for at in [0, 70_000, *range(len(sound) - 400, len(sound))]:
            file.write_bytes(sound[:at] + bytes([sound[at] ^ 1]) + sound[at + 1 :])
            self.assertRaisesRegex(ledgerline.CorruptError, file.name, scan.to_table)
        file.write_bytes(sound[:70_000] + bytes([sound[70_000] ^ 1]) + sound[70_001:])
        self.assertRaises(ledgerline.CorruptError, scan.to_dataset().to_table)
        with self.assertRaisesRegex(AssertionError, "at offset 65536 do not match their checksum"):
            self.command("verify", table.name, "--data")
        file.unlink()
        self.assertRaisesRegex(ledgerline.CorruptError, "missing", scan.to_table)

    def test_python_and_the_commands_both_refuse_a_swapped_file_of_the_same_size(self) -> None:
        table = self.new_table(IDS)
        table.append(pa.table({"id": [1]}))
        table.append(pa.table({"id": [2]}))
        one, other = (self.location(table) / file.path for file in table.scan().files)
        one.write_bytes(other.read_bytes())

        self.assertRaisesRegex(ledgerline.CorruptError, "not the file that was committed", table.scan().to_table)
        with self.assertRaisesRegex(AssertionError, "not the file that was committed"):
            self.command("query", f"FROM {table.name}")

    def test_a_registered_file_is_tested_by_its_entrys_checksum(self) -> None:
        table = self.new_table(pa.schema([("id", pa.int64())]))
        table.append(pa.table({"id": [1]}))
        file = self.location(table) / "own.parquet"
        pq.write_table(pa.table({"id": [2]}), file)
        self.command("append", table.name, "--register", str(file))
        self.assertEqual(sorted(table.scan().to_table()["id"].to_pylist()), [1, 2])

        pq.write_table(pa.table({"id": [3]}), file)

        self.assertRaisesRegex(ledgerline.CorruptError, "its crc32c is", table.scan().to_table)

    def test_a_file_with_a_column_under_a_former_name_is_refused(self) -> None:
        table = self.new_table(pa.schema([("box", pa.struct([("w", pa.int64())])), ("kg", pa.int64())]))
        self.http("PATCH", table.name, {"changeColumns": {"rename": {"kg": "net"}}})
        file = self.location(table) / "own.parquet"
        file.parent.mkdir(exist_ok=True)
        pq.write_table(pa.table({"net": [7]}), file)
        self.http("POST", f"{table.name}/commits", {"add": {"path": file.name, "size": file.stat().st_size}})
        for old, new in (("net", "tare"), ("tare", "kg")):
            self.http("PATCH", table.name, {"changeColumns": {"rename": {old: new}}})
            self.assertRaisesRegex(ledgerline.BadRequestError, "files hold as 'kg'", table.scan().to_table)

    def test_changed_columns_keep_their_own_values(self) -> None:
        types = {"a": "integer", "b": "float", "note": "string"}
        self.http("PUT", "changed", {"schema": [{"name": name, "type": kind} for name, kind in types.items()]})
        table = self.client.table("changed")
        table.append(pa.table({"a": [1], "b": [0.5], "note": ["old"]}))
        changes = {"rename": {"a": "b", "b": "c"}, "drop": ["note"], "widen": {"a": "long", "b": "double"}}
        self.http("PATCH", "changed", {"changeColumns": changes, "addColumns": [{"name": "note", "type": "long"}]})
        new = {"b": 2**40, "c": 0.1, "note": 7}
        table.append(pa.Table.from_pylist([new]))

        self.assertEqual(table.scan().to_table().sort_by("b").to_pylist(), [{"b": 1, "c": 0.5, "note": None}, new])
        self.assertEqual(len(table.scan("b = 1").files), 1)
        self.http("PATCH", "changed", {"tags": {"before": 1}})
        self.assertEqual(table.tags(), {"before": 1})
        self.assertEqual(table.scan(version=1).to_table().to_pylist(), [{"a": 1, "b": 0.5, "note": "old"}])
        self.command("verify", table.name, "--data")
        file = self.location(table) / "misnamed.parquet"
        pq.write_table(pa.table({"c": [1.0]}), file)
        self.http("POST", "changed/commits?schemaVersion=2", {"add": {"path": file.name, "size": file.stat().st_size}})
        self.assertRaisesRegex(ledgerline.BadRequestError, "hold as 'b'", table.scan().to_table)

    def test_an_imported_file_that_goes_after_the_plan_is_read_from_its_spare(self) -> None:
        root = self.enterContext(tempfile.TemporaryDirectory())
        self.http("PUT", "spared", {"schema": [{"name": "id", "type": "long"}], "root": root})
        table = self.client.table("spared")
        self.register(table, pa.table({"id": [7]}), {"path": "a.parquet", "root": root})
        scan = table.scan()
        self.assertEqual([file.root for file in scan.files], [root])

        spares = self.location(table) / f"_ledgerline/imported{root}"
        spares.mkdir(parents=True)
        shutil.move(Path(root, "a.parquet"), spares)

        self.assertEqual(scan.to_table().to_pylist(), [{"id": 7}])

    def test_imported_files_and_added_columns_go_by_physical_names(self) -> None:
        def mapped(name: str, kind: object, physical: str, number: int) -> dict[str, Any]:
            metadata = {"delta.columnMapping.physicalName": physical, "delta.columnMapping.id": number}
            return {"name": name, "type": kind, "metadata": metadata}

        root = self.enterContext(tempfile.TemporaryDirectory())
        box = {"type": "struct", "fields": [mapped("w", {"type": "array", "elementType": "long"}, "col-w", 9)]}
        schema = [mapped("id", "long", "box", 4), mapped("box", box, "id", 7), mapped("day", "date", "col-d", 2)]
        self.http("PUT", "imported", {"schema": schema, "partitionBy": ["day"], "root": root})
        table = self.client.table("imported")
        stored = pa.table({"BOX": pa.array([1], pa.int32()), "id": [{"col-w": [5], "dropped": 1}], "gone": [0]})
        self.register(table, stored, {"path": "a%20b.parquet", "root": root, "partitionValues": {"day": "2026-12-01"}})
        self.http("PATCH", "imported", {"addColumns": [{"name": "note", "type": "string"}]})
        new = {"id": 2, "box": {"w": [6]}, "day": None, "note": "n"}
        table.append(pa.Table.from_pylist([new]))

        old = {"id": 1, "box": {"w": [5]}, "day": date(2026, 12, 1), "note": None}
        self.assertEqual(table.scan().to_table().sort_by("id").to_pylist(), [old, new])
        self.assertEqual(table.scan("note IS NULL", columns=["day"]).to_table().to_pylist(), [{"day": old["day"]}])
        self.assertEqual(table.scan(version=1).schema.names, ["id", "box", "day"])
        self.assertEqual([file.root for file in table.scan("id = 1").files], [root])
        path = table.scan("day IS NULL").files[0].path
        written = pq.read_schema(self.location(table) / path)
        fields = [written.field(0), written.field(1).type[0], written.field(1).type[0].type.value_field]
        self.assertEqual([int(each.metadata[b"PARQUET:field_id"]) for each in fields], [4, 9, 2**30 + 1])
        self.assertEqual(json.loads(self.command("query", "FROM imported WHERE id = 2", "--format", "json")), new)

    def test_old_spellings_of_time_are_read_exactly_or_refused(self) -> None:
        def holding(times: pa.Array, spark: str) -> ledgerline.Scan:
            table = self.new_table([{"name": "t", "type": "timestamp"}])
            rows = pa.table({"t": times}, metadata={"org.apache.spark.version": spark})
            self.register(table, rows, {"path": "a.parquet"}, use_deprecated_int96_timestamps=True)
            return table.scan()

        far = pa.array([datetime(1500, 1, 1, tzinfo=UTC), None, datetime(9999, 1, 1, tzinfo=UTC)])
        self.assertEqual(holding(far, "3.5.0").to_table()["t"].to_pylist(), far.to_pylist())
        self.assertEqual(holding(far[1:], "2.4.8").to_table()["t"].to_pylist(), far[1:].to_pylist())
        self.assertRaisesRegex(ledgerline.BadRequestError, "legacy calendar", holding(far, "2.4.8").to_table)
        finer = holding(pa.array([1], pa.timestamp("ns")), "3.5.0")
        self.assertRaisesRegex(ledgerline.BadRequestError, "finer than a microsecond", finer.to_table)

    def test_a_cut_off_reply_is_never_used(self) -> None:
        table = self.new_table(IDS)
        table.append(ONE)
        cuts = itertools.cycle([True, False])

        def through(route: str, damage: Any, seconds: float) -> ledgerline.Table:
            return ledgerline.connect(self.proxy(self.url, route, damage), retry_seconds=seconds).table(table.name)

        self.assertRaisesRegex(ledgerline.BusyError, "cut off", through("/files", lambda body: body[:-8], 0).scan)
        self.assertEqual(ids(through("/files", lambda body: body[:-8] if next(cuts) else body, 60)), [1])
        endless = through("/changes", lambda body: body[: body.index(b'{"end"')], 0)
        self.assertRaisesRegex(ledgerline.BusyError, "cut off", list, endless.changes(0))

    def test_a_silent_coordinator_is_left_for_the_next(self) -> None:
        table = self.new_table(IDS)
        with socket.create_server(("127.0.0.1", 0)) as mute, rig.silence(0.2):
            with mock.patch("random.randrange", return_value=0):
                client = ledgerline.connect([f"http://127.0.0.1:{mute.getsockname()[1]}", self.url])
            self.assertEqual(client.table(table.name).append(ONE), 1)
        self.assertEqual(ids(table), [1])

    def test_vacuum_takes_the_files_of_a_refused_append_and_leaves_those_of_an_unsure_one(self) -> None:
        table = self.new_table(IDS)
        unsure = ledgerline.connect(self.proxy(self.url, "/commits", lambda body: None), retry_seconds=0)
        self.assertRaises(ledgerline.OutcomeUnknownError, unsure.table(table.name).append, ONE)
        reader = ledgerline.connect(self.url, token=rig.TOKENS["read"]).table(table.name)
        self.assertRaises(ledgerline.ForbiddenError, reader.append, ONE)
        table.append(pa.table({"id": [2]}))
        folder = self.location(table)
        notes = list(folder.glob("_staging/*"))
        self.assertEqual((len(notes), len(list(folder.glob("*.parquet")))), (2, 3))

        for note in notes:
            _, millis, rest = note.name.split("-", 2)
            note.rename(note.with_name(f"write-{int(millis) - 2 * 86_400_000:015d}-{rest}"))
        self.http("POST", f"{table.name}/vacuum")

        self.assertEqual((list(folder.glob("_staging/*")), len(list(folder.glob("*.parquet")))), ([], 2))
        self.assertEqual(ids(reader), [1, 2])

    def test_an_append_whose_files_have_gone_is_not_confirmed(self) -> None:
        table = self.new_table(IDS, "id")
        folder = self.location(table)
        url = self.proxy(self.url, "/commits", lambda body: (shutil.rmtree(folder / "id=1"), body)[1])
        through = ledgerline.connect(url).table(table.name)
        self.assertRaisesRegex(ledgerline.OutcomeUnknownError, "now lacks id=1/", through.append, ONE)

    def test_names_may_hold_any_sign(self) -> None:
        rows = pa.table({"id": [1], "a.b": [2], "a": [{"b": 3, "c": 4}], 'x"/ é': ["../.."], "order": [5]})
        table = self.new_table(rows.schema, 'x"/ é')
        table.append(rows)
        self.assertEqual(table.scan('"a.b" = 2 AND a.b = 3 AND "x""/ é" > \'\' AND order = 5').to_table(), rows)
        self.assertEqual(table.scan(columns=["a.b"]).to_table(), rows.select(["a.b"]))

    def test_history_changes_and_epochs(self) -> None:
        table = self.new_table(IDS)
        self.assertEqual(table.append(IDS.empty_table()), 0)
        versions = [table.append(ONE, app="a&b", epoch=epoch, author="Zoë") for epoch in (1, 1, 2)]

        self.assertEqual((versions, ids(table), table.version()), ([1, 1, 2], [1, 1], 2))
        [commit] = table.history(1, before=2)
        self.assertEqual((commit.version, commit.operation, commit.author, commit.added), (1, "append", "Zoë", 1))
        first, second = table.changes(0)
        self.assertEqual((first.commit, first.adds, second.commit.version), (commit, table.scan(version=1).files, 2))
        self.assertEqual(list(table.changes(2, wait_seconds=1)), [])
        self.assertEqual(table.append(IDS.empty_table(), app="a&b", epoch=3), table.append(ONE, app="a&b", epoch=3))
        self.assertEqual(ids(table), [1, 1])

    def test_refusals_have_the_codes_of_the_api(self) -> None:
        table = self.new_table(IDS)
        self.assertRaises(ledgerline.ConflictError, self.client.create_table, table.name, IDS)
        self.assertRaises(ledgerline.NotFoundError, self.client.table, "absent")
        self.assertRaises(ledgerline.UnauthorizedError, ledgerline.connect(self.url, token="wrong").table, table.name)
        self.assertRaises(ledgerline.BadRequestError, ledgerline.connect, "127.0.0.1:1")
        self.http("DELETE", table.name)
        self.client.create_table(table.name, IDS)
        with self.assertRaises(ledgerline.NotFoundError) as refusal:
            table.append(ONE)
        self.assertEqual(refusal.exception.code, "not_found")
