"""Merges, overwrites, updates and deletes, with a worker."""

import contextlib
import itertools
import json
import operator
import tempfile
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from pathlib import Path
from typing import Any
from unittest import mock

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import rig
from samples import EVERY_TYPE, shown

import ledgerline
from ledgerline import BadRequestError, Changed, SchemaError

MONDAY, TUESDAY = date(2026, 12, 7), date(2026, 12, 8)
LOADS = pa.schema([("id", pa.int64()), ("day", pa.date32()), ("n", pa.int64())])


def loads(*rows: tuple[int, date | None, int | None]) -> pa.Table:
    return pa.Table.from_pylist([dict(zip(LOADS.names, row, strict=True)) for row in rows], LOADS)


def rows_of(table: ledgerline.Table) -> list[tuple[Any, ...]]:
    return [tuple(row.values()) for row in table.scan().to_table().sort_by("id").to_pylist()]


class WithLoads(rig.Cluster):
    FIRST = ((1, MONDAY, 0), (2, MONDAY, 0), (3, TUESDAY, 0))

    def filled(self, name: str | None = None, **settings: Any) -> ledgerline.Table:
        table = self.client.create_table(name or f"t{uuid.uuid4().hex}", LOADS, "day", **settings)
        table.append(loads(*self.FIRST))
        return table

    def open_merges(self, table: ledgerline.Table) -> list[Any]:
        return list(self.http("GET", f"{table.name}/merges")["merges"])

    def await_no_leftovers(self, table: ledgerline.Table) -> None:
        staging = self.location(table) / "_staging"
        rig.eventually(lambda: not self.open_merges(table) and not any(files for _, _, files in staging.walk()))

    @classmethod
    def await_worker(cls, client: ledgerline.Client) -> None:
        probe = client.create_table(f"t{uuid.uuid4().hex}", LOADS)

        def is_served() -> bool:
            with contextlib.suppress(ledgerline.NoWorkerError):
                return probe.delete("false") == Changed(0)
            return False

        rig.eventually(is_served)


class WithWorker(WithLoads):
    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.start_worker()
        cls.await_worker(cls.client)

    def test_each_change_is_one_version_with_its_counts(self) -> None:
        for vectors in (False, True):
            table = self.filled(deletion_vectors=vectors, key_columns="id")
            changes = [
                table.merge(loads((2, MONDAY, 5), (4, TUESDAY, 6)), on=["id"], author="Ann"),
                table.update({"N": "n + id"}, "id % 2 = 0"),
                table.delete("abs(id) = 1"),
                table.overwrite(loads((5, MONDAY, 9)), "n >= 8"),
                table.overwrite(loads((6, TUESDAY, 1), (7, TUESDAY, 1)), "day = '2026-12-08'"),
            ]
            expected = [(2, 1, 1, 0), (3, 0, 2, 0), (4, 0, 0, 1), (5, 1, 0, 1), (6, 2, 0, 1)]
            self.assertEqual(changes, [Changed(*each) for each in expected])
            self.assertEqual(rows_of(table), [(2, MONDAY, 7), (5, MONDAY, 9), (6, TUESDAY, 1), (7, TUESDAY, 1)])
            history = table.history(5)[::-1]
            self.assertEqual([each.operation for each in history], "merge update delete overwrite overwrite".split())
            self.assertEqual((history[0].author, history[0].merge_key), ("Ann", ("id",)))


class S3Test(WithWorker):
    on_s3 = True


class ChangesTest(WithWorker):
    def test_every_type_arrives_unchanged(self) -> None:
        table = self.new_table(EVERY_TYPE.schema)
        table.append(pa.table({"id": [0, 1]}))
        self.assertEqual(table.merge(EVERY_TYPE, "id"), Changed(2, inserted=3, updated=2))
        self.assertEqual(shown(table.scan().to_table()), shown(EVERY_TYPE))
        self.assertEqual(table.overwrite(EVERY_TYPE[1:], "id > 0"), Changed(3, inserted=4, deleted=4))
        self.assertEqual(shown(table.scan().to_table()), shown(EVERY_TYPE))
        self.await_no_leftovers(table)

    def test_what_the_rows_leave_out_keeps_its_value(self) -> None:
        table = self.new_table(pa.schema([("id", pa.int32()), ("a.b", pa.string()), EVERY_TYPE.field("box")]))
        table.append(pa.table({"id": [1], "a.b": ["x"], "box": [{"w": 1.0, "inner": {"s": "a"}}]}))
        table.merge(pd.DataFrame({"ID": [1], "box": [{"w": 2}]}), "id")
        self.assertEqual(rows_of(table), [(1, "x", {"w": 2.0, "inner": {"s": "a"}})])
        table.update({"a.b": "'it''s'", "box.inner.s": "upper(box.inner.s)"}, "true")
        self.assertEqual(rows_of(table), [(1, "it's", {"w": 2.0, "inner": {"s": "A"}})])

    def test_a_feed_is_applied_by_its_own_columns(self) -> None:
        table = self.filled()
        feed = pl.DataFrame(
            [(1, MONDAY, 2, "u", 2), (1, MONDAY, 1, "u", 1), (2, None, None, "d", 1), (3, TUESDAY, -1, "u", 1)]
            + [(8, MONDAY, 0, "d", 1), (9, MONDAY, 9, "u", 1)],
            ["id", "day", "n", "op", "seen"],
            orient="row",
        )
        clauses = {"update_if": "source.n > target.n", "delete_if": "source.op = 'd'", "insert_if": "source.op <> 'd'"}
        self.assertEqual(table.merge(feed, on=["id"], newest_by=["seen"], **clauses), Changed(2, 1, 1, 1))
        self.assertEqual(rows_of(table), [(1, MONDAY, 2), (3, TUESDAY, 0), (9, MONDAY, 9)])

    def test_changed_columns_are_written_under_their_stored_names(self) -> None:
        table = self.filled()
        self.command("alter", table.name, "--rename-column", "n:weight")
        table.merge(pa.table({"id": [1], "weight": [5]}), "id")
        table.overwrite(pa.table({"id": [3], "day": [TUESDAY], "weight": [6]}), "id = 3")
        self.assertEqual(rows_of(table), [(1, MONDAY, 5), (2, MONDAY, 0), (3, TUESDAY, 6)])

    def test_fields_that_only_some_dicts_give_are_not_cleared(self) -> None:
        stored = pa.table({"id": [1, 2], "n": [5, 5], "box": [{"w": 1, "lid": {"a": 1, "b": 1}}] * 2})
        table = self.new_table(stored.schema)
        table.append(stored)
        for path, rows in {
            "box.w": pd.DataFrame({"id": [1, 2], "box": [{"w": 2}, {}]}),
            "box.lid.b": pd.DataFrame({"id": [1, 2], "box": [{"lid": {"a": 2}}, {"lid": {"a": 2, "b": 2}}]}),
            "n": pd.Series([{"id": 1, "n": 6}, {"id": 2}]),
        }.items():
            self.assertRaisesRegex(SchemaError, f"Some rows give '{path}'", table.merge, rows, "id")
        feed = pd.DataFrame({"id": [1, 2], "box": [{"w": None}, None], "note": [{"a": 1}, {"b": 2}]})
        table.merge(feed, "id", update_if="source.note.a = 1")
        self.assertEqual([row[2]["w"] for row in rows_of(table)], [None, 1])

    def test_an_ordered_category_is_newest_by_its_own_order(self) -> None:
        stages = ["ordered", "10 km away", "delivered"]
        events = {"id": [1, 1, 1], "n": [3, 1, 2], "stage": ["delivered", "ordered", "10 km away"]}
        frames = [
            pd.DataFrame(events).astype({"stage": pd.CategoricalDtype(stages, ordered=True)}),
            pl.DataFrame(events, schema_overrides={"stage": pl.Enum(stages)}),
        ]
        for frame in frames:
            for columns, clause in ((["id", "n"], None), (["id", "n"], "stage <> 'lost'"), (list(events), None)):
                table = self.new_table(pa.table(events).select(columns).schema)
                table.merge(frame, "id", newest_by="Stage", insert_if=clause)
                self.assertEqual(rows_of(table), [(1, 3, "delivered")[: len(columns)]])
        frames[0].to_parquet(file := self.folder / "events.parquet")
        self.assertIn(
            "ordered category", self.refusal("merge", table.name, f"--source={file}", "--on=id", "--newest-by=stage")
        )

    def test_a_column_that_no_clause_names_is_not_taken_for_a_similar_one(self) -> None:
        with self.assertRaisesRegex(SchemaError, "no column '_n'"):
            self.filled().merge(pa.table({"id": [1], "_n": [7]}), "id", update_if="target.n::TEXT <> 'a_n'")

    def test_a_change_means_the_columns_that_it_began_with(self) -> None:
        calls = [
            lambda table: table.delete("n = 0"),
            lambda table: table.update({"n": "7"}, "true"),
            lambda table: table.merge(loads((1, MONDAY, 7)), "id"),
            lambda table: table.overwrite(loads((1, MONDAY, 7)), "id = 1"),
        ]
        for call, step in itertools.product(calls, ("_statement._prepare", "_rewrite._commit")):
            table, plain = self.filled(), operator.attrgetter(step)(ledgerline)

            def after_a_swap(*given: Any, table: Any = table, plain: Any = plain, **more: Any) -> Any:
                if table.version() == 1:
                    self.http("PATCH", table.name, {"changeColumns": {"rename": {"id": "n", "n": "id"}}})
                return plain(*given, **more)

            with mock.patch(f"ledgerline.{step}", after_a_swap):
                self.assertRaisesRegex(ledgerline.ConflictError, "columns", call, table)
            self.assertEqual(table.version(), 2)

    def test_an_overwrite_from_a_read_takes_no_later_row(self) -> None:
        for where in (None, "day = '2026-12-07'", "n < 5"):
            for settings in ({}, {"properties": {"isolation": "serializable"}, "upkeep": "auto"}):
                table = self.filled(**settings)
                read, new = table.scan().version, loads((7, MONDAY, 1))
                table.append(loads((4, MONDAY, 0)))
                if settings:
                    self.assertRaisesRegex(BadRequestError, "read_version", table.overwrite, new, where)
                self.assertRaises(ledgerline.ConflictError, table.overwrite, new, where, read_version=read)
                self.assertEqual(len(rows_of(table)), 4)
                self.assertEqual(table.overwrite(new, where, read_version=table.version()).inserted, 1)
                self.assertEqual(table.overwrite(new, where, read_version="none").deleted, 1)

    def test_only_a_batch_that_the_table_has_is_skipped(self) -> None:
        table = self.new_table(EVERY_TYPE.schema, "flag")
        shuffled = EVERY_TYPE.take([3, 0, 4, 2, 1]).select(EVERY_TYPE.column_names[::-1])
        other = EVERY_TYPE.set_column(0, "id", pa.array([1, 0, 2, 3, 4]))
        calls = {
            2: lambda rows, epoch: table.append(rows, app="job", epoch=epoch),
            4: lambda rows, epoch: table.merge(rows, "id", app="job", epoch=epoch),
            6: lambda rows, epoch: table.overwrite(rows, app="job", epoch=epoch),
            8: lambda rows, epoch: table.delete(f"id = {int(rows is other)}", app="job", epoch=epoch),
        }
        for epoch, call in calls.items():
            self.assertFalse(call(EVERY_TYPE, epoch).skipped)
            self.assertTrue(call(pa.concat_tables([shuffled[:2], shuffled[2:]]), epoch).skipped)
            self.assertRaisesRegex(ledgerline.ConflictError, f"no repeat.*above {epoch}", call, other, epoch)
        for epoch, call in calls.items():
            self.assertTrue(call(EVERY_TYPE, epoch).skipped)
            self.assertRaisesRegex(ledgerline.ConflictError, "without it", call, EVERY_TYPE, epoch - 1)
            self.assertRaisesRegex(ledgerline.ConflictError, "no repeat.*above 8", call, other, epoch)
        self.assertRaisesRegex(ledgerline.ConflictError, "other rows", calls[2], other, 2)
        self.assertRaisesRegex(ledgerline.ConflictError, "other rows", calls[4], EVERY_TYPE, 2)
        self.assertEqual(table.version(), 4)

        self.command("restore", table.name, "--version", "0")
        calls[2](other, 2)
        self.command("restore", table.name, "--version", "1")
        self.assertTrue(calls[2](EVERY_TYPE, 2).skipped)

    def test_a_change_of_another_field_is_no_repeat(self) -> None:
        table = self.new_table(pa.table({"id": [1], "box": [{"w": 1, "h": 1}]}).schema)
        wide, high = (pa.table({"id": [1], "box": [{name: 5}]}) for name in "wh")
        table.merge(wide, "id", app="job", epoch=1)
        self.assertTrue(table.merge(wide, "id", app="job", epoch=1).skipped)
        self.assertRaisesRegex(ledgerline.ConflictError, "no repeat", table.merge, high, "id", app="job", epoch=1)

    @unittest.expectedFailure  # journal/bugs/other-batch-under-a-used-epoch-was-skipped.md
    def test_other_rows_are_no_repeat_after_a_rename(self) -> None:
        table = self.new_table(pa.table({"id": [1], "n": [1]}).schema)
        table.append(pa.table({"id": [1]}), app="job", epoch=1)
        self.http("PATCH", table.name, {"changeColumns": {"rename": {"n": "count"}}})
        self.assertRaises(ledgerline.ConflictError, table.append, pa.table({"id": [2]}), app="job", epoch=1)

    def test_a_repeat_may_have_nested_times_that_python_cannot_hold(self) -> None:
        def rows(day: int, micros: int) -> pa.Table:
            box = pa.array([{"day": day}], pa.struct([("day", pa.date32())]))
            return pa.table({"box": box, "times": pa.array([[micros]], pa.list_(pa.timestamp("us", "UTC")))})

        day, micros = -719_528, 2**58
        table = self.new_table(rows(day, micros).schema)
        table.append(rows(day, micros), app="job", epoch=1)
        self.assertTrue(table.append(rows(day, micros), app="job", epoch=1).skipped)
        for other in (rows(day + 1, micros), rows(day, micros + 1)):
            self.assertRaisesRegex(ledgerline.ConflictError, "other rows", table.append, other, app="job", epoch=1)

    def test_a_worker_follows_no_link(self) -> None:
        table = self.filled()
        file = self.location(table) / table.files("id = 1")[0].path
        outside = file.rename(self.folder / file.name)
        file.symlink_to(outside)
        self.assertRaisesRegex(BadRequestError, "symbolic link", table.delete, "id = 1")

        file.unlink()
        inside = outside.rename(file.with_name("moved"))
        file.symlink_to(inside)
        self.assertRaisesRegex(BadRequestError, "symbolic link", table.delete, "id = 1")

        inside.replace(file)
        self.assertEqual((table.delete("id = 1"), rows_of(table)), (Changed(2, deleted=1), list(self.FIRST[1:])))

    def test_a_statement_is_refused_a_field_that_it_would_ignore_or_lacks(self) -> None:
        table = self.filled()
        for words, change in {
            'takes no "where"': {"operation": "merge", "where": "id = 1"},
            'lacks "where"': {"operation": "delete"},
            '"were" is unknown': {"operation": "delete", "were": "id = 1"},
            "must be merge,": {"operation": "drop"},
            'needs a "path"': {"operation": "update", "where": "true", "set": [{"path": [], "value": "1"}]},
            "lacks the staged rows": {"operation": "overwrite", "where": "true", "source": "_staging/source-0.parquet"},
        }.items():
            outcome = self.http("POST", f"{table.name}/statements", change)
            self.assertEqual((outcome["code"], words in outcome["detail"]), ("bad_request", True), outcome)

    def test_rows_that_an_erasure_takes_while_their_statement_waits_are_staged_again(self) -> None:
        table = self.filled()
        prepare, erasures = ledgerline._statement._prepare, ["id = 3"]

        def after_an_erasure(*given: Any, **change: Any) -> Any:
            if erasures:
                self.command("erase", table.name, "--where", erasures.pop(), "--wait", "1s")
                self.assertFalse((self.location(table) / change["source"]).exists())
            return prepare(*given, **change)

        with mock.patch("ledgerline._statement._prepare", after_an_erasure):
            self.assertEqual(table.merge(loads((2, MONDAY, 5)), "id").updated, 1)
        self.assertEqual(rows_of(table), [(1, MONDAY, 0), (2, MONDAY, 5)])
        self.await_no_leftovers(table)

    def test_rows_that_keep_being_taken_are_a_conflict(self) -> None:
        table = self.filled()
        prepare = ledgerline._statement._prepare

        def without_the_source(*given: Any, **change: Any) -> Any:
            (self.location(table) / change["source"]).unlink()
            return prepare(*given, **change)

        with mock.patch("ledgerline._statement._prepare", without_the_source):
            self.assertRaisesRegex(ledgerline.ConflictError, "erasures", table.overwrite, loads(), "n >= 0")
        self.assertEqual(rows_of(table), list(self.FIRST))
        self.await_no_leftovers(table)

    def test_a_change_of_no_row_takes_a_version_only_for_its_epoch(self) -> None:
        table = self.filled()
        self.assertEqual([table.delete("id = 4"), table.merge(loads(), "id")], [Changed(1), Changed(1)])
        self.assertEqual(table.delete("id = 4", app="job", epoch=0), Changed(2))
        table.append(loads((4, MONDAY, 0)))
        self.assertEqual(table.delete("id = 4", app="job", epoch=0), Changed(3, skipped=True))
        self.assertEqual(len(rows_of(table)), 4)
        self.await_no_leftovers(table)

    def test_of_rivals_with_one_epoch_one_counts(self) -> None:
        table = self.filled()
        with ThreadPoolExecutor(4) as threads:
            results = list(threads.map(lambda _: table.update({"n": "n + 1"}, "id = 1", app="job", epoch=7), range(4)))
        self.assertCountEqual(results, [Changed(2, updated=1), *[Changed(2, skipped=True)] * 3])
        self.assertEqual(rows_of(table)[0], (1, MONDAY, 1))
        self.await_no_leftovers(table)

    def test_a_lost_reply_doubles_nothing(self) -> None:
        for route in ("/statements", "/commit"):
            table = self.filled()
            losses = [None, b"{"]
            url = self.proxy(self.url, route, lambda body, losses=losses: losses.pop() if losses else body)
            changed = ledgerline.connect(url).table(table.name).update({"n": "n + 1"}, "id = 1")
            self.assertEqual((changed, losses, table.version()), (Changed(2, updated=1), [], 2))
            self.assertEqual(rows_of(table)[0], (1, MONDAY, 1))

    def test_a_coordinator_without_workers_is_passed_over(self) -> None:
        refusal = json.dumps({"code": "busy", "detail": "None here.", "lacksWorkers": True}).encode()
        lonely, table = self.proxy(self.url, "/statements", lambda body: refusal), self.filled()
        client = ledgerline.connect([lonely, self.url])
        client._transport._home = 0
        self.assertEqual(client.table(table.name).delete("id = 1"), Changed(2, deleted=1))
        self.assertRaises(ledgerline.NoWorkerError, ledgerline.connect(lonely).table(table.name).delete, "id = 2")

    def test_a_change_that_loses_its_race_or_its_merge_starts_again(self) -> None:
        table = self.filled()
        mishaps = [
            lambda merge: table.update({"n": "n + 10"}, "id = 1"),
            lambda merge: self.http("DELETE", f"{table.name}/merges/{merge}"),
        ]

        def after_a_mishap(body: bytes) -> bytes:
            if mishaps:
                mishaps.pop()(json.loads(body)["merge"])
            return body

        losses = [None, None]
        lossy = self.proxy(self.url, "/commit", lambda body: losses.pop() if losses and b"conflict" in body else body)
        slow = ledgerline.connect(self.proxy(lossy, "/statements", after_a_mishap)).table(table.name)
        self.assertEqual((slow.update({"n": "n + 1"}, "id = 1"), losses), (Changed(3, updated=1), []))
        self.assertEqual(rows_of(table)[0], (1, MONDAY, 11))
        self.await_no_leftovers(table)

    def test_changes_are_exact_beside_ingest_and_packing(self) -> None:
        table = self.filled(upkeep="auto")
        ingested: list[int] = []

        def count_up() -> None:
            while not any(each.operation == "optimize" for each in table.history(1000)) or len(counted) < 6:
                counted.append(table.update({"n": "n + 1"}, "id = 1").updated)

        counted: list[int] = []
        with ThreadPoolExecutor(2) as threads:
            counters = [threads.submit(count_up) for _ in range(2)]

            def ingest() -> bool:
                ingested.append(100 + len(ingested))
                table.append(loads((ingested[-1], MONDAY, 0)))
                return all(each.done() for each in counters)

            rig.eventually(ingest)
        self.assertEqual([each.result() for each in counters], [None, None])
        expected = [(1, MONDAY, len(counted)), *self.FIRST[1:], *((each, MONDAY, 0) for each in ingested)]
        self.assertEqual((set(counted), rows_of(table)), ({1}, expected))

    def test_bad_input_is_named_and_writes_nothing(self) -> None:
        table = self.filled()
        one = loads((1, MONDAY, 1))
        refusals: list[tuple[type[Exception], str, Any]] = [
            (BadRequestError, "malformed", lambda: table.delete("id = 1) OR (true")),
            (BadRequestError, "nope", lambda: table.delete("nope = 1")),
            (BadRequestError, "'where' must be SQL text, not NoneType", lambda: table.delete(None)),
            (BadRequestError, "'where' is empty", lambda: table.overwrite(one, " ")),
            (BadRequestError, "both 'app' and 'epoch'", lambda: table.delete("true", app="job")),
            (BadRequestError, "'epoch' must be a whole", lambda: table.delete("true", app="job", epoch=1.5)),
            (ledgerline.TooLargeError, "256 characters", lambda: table.delete("true", app="a" * 300, epoch=1)),
            (BadRequestError, "at least one column", lambda: table.update({}, "true")),
            (BadRequestError, "'n' must be SQL text, not int", lambda: table.update({"n": 1}, "true")),
            (BadRequestError, "no column 'n = 1 --'", lambda: table.update({"n = 1 --": "2"}, "true")),
            (BadRequestError, "convert", lambda: table.update({"n": "'x' || id"}, "true")),
            (BadRequestError, "at least one key", lambda: table.merge(one, [])),
            (SchemaError, "no column 'nope'", lambda: table.merge(one, "nope")),
            (SchemaError, "lack the key column 'id'", lambda: table.merge(one.drop_columns("id"), "id")),
            (SchemaError, "no column 'extra'", lambda: table.merge(one.append_column("extra", [[1]]), "id")),
            (SchemaError, "cannot hold 0.5", lambda: table.merge(pa.table({"id": [1], "n": [0.5]}), "id")),
            (SchemaError, "are a list", lambda: table.merge([{"id": 1}], "id")),
            (BadRequestError, "^The source.*newest", lambda: table.merge(pa.concat_tables([one, one]), "id")),
            (BadRequestError, "'day'", lambda: table.merge(pa.table({"id": [9]}), "id")),
            (BadRequestError, "false or null for 1 of", lambda: table.overwrite(one, "n = 2")),
            (BadRequestError, "false or null for 1 of", lambda: table.overwrite(loads((1, MONDAY, None)), "n = 2")),
            (SchemaError, "partition column 'day'", lambda: table.overwrite(one.drop_columns("day"), "n = 1")),
        ]
        for kind, words, call in refusals:
            with self.subTest(words), self.assertRaisesRegex(kind, words):
                call()
        self.await_no_leftovers(table)
        self.assertEqual((table.version(), len(list(self.location(table).rglob("*.parquet")))), (1, 2))

    def test_a_worker_lends_a_writer_none_of_its_rights(self) -> None:
        others, own = self.filled("payroll"), self.filled("team.loads")
        secret = Path(self.enterContext(tempfile.TemporaryDirectory())) / "secret.parquet"
        pq.write_table(pa.table({"id": [77], "day": [MONDAY]}), secret)
        client = ledgerline.connect(self.url, token=rig.TEAM_TOKEN)
        table = client.table(own.name)

        for file in (secret, next(self.location(others).rglob("*.parquet"))):
            for sql, words in {
                f"(SELECT max(id) FROM '{file}')": "subquery",
                f"length(json_serialize_plan('FROM ''{file}'''))": "may read only its row",
                f"length(('FROM ''{file}''').JSON_serialize_plan())": "may read only its row",
                "length(current_setting('temp_directory'))": "may read only its row",
            }.items():
                for call in (
                    lambda sql=sql: table.update({"n": sql}, "true"),
                    lambda sql=sql: table.delete(f"{sql} > 0"),
                    lambda sql=sql: table.overwrite(loads(), f"{sql} > 0"),
                    lambda sql=sql: table.merge(loads((1, MONDAY, 1)), "id", update_if=f"{sql} > 0"),
                ):
                    self.assertRaisesRegex(BadRequestError, words, call)

        link = f"_staging/source-{uuid.uuid4()}.parquet"
        (self.location(own) / link).symlink_to(secret)
        for source in (str(secret), f"../payroll/{others.files()[0].path}", link):
            with mock.patch("ledgerline._statement._stored", return_value=contextlib.nullcontext(source)):
                refusals = (BadRequestError, ledgerline.ForbiddenError)
                self.assertRaisesRegex(refusals, "staged|link", table.merge, loads(), "id")

        for token, name in ((rig.TEAM_TOKEN, others.name), (rig.TOKENS["read"], own.name)):
            routes = ledgerline._routes.TableRoutes(ledgerline.connect(self.url, token=token)._transport, name)
            with self.assertRaises(ledgerline.ForbiddenError):
                ledgerline._statement._prepare(routes, {}, operation="delete", where="true")
        with self.assertRaises(ledgerline.ForbiddenError):
            client._transport.send(ledgerline._transport.Request("POST", "/v1/statements?worker=w"))

        self.assertEqual((own.version(), others.version()), (1, 1))
        table.delete("id = 1")
        self.assertEqual(self.http("GET", f"{own.name}/history?limit=1")["commits"][0]["token"], "team")


del WithWorker
