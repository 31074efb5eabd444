"""Merges, overwrites, updates and deletes, with a worker."""

import contextlib
import json
import tempfile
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

    def test_a_linked_file_is_rewritten_like_any_other(self) -> None:
        table = self.filled()
        file = self.location(table) / table.files("id = 1")[0].path
        file.symlink_to(file.rename(self.folder / file.name))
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
                ledgerline._statement._prepare(routes, operation="delete", where="true")
        with self.assertRaises(ledgerline.ForbiddenError):
            client._transport.send(ledgerline._transport.Request("POST", "/v1/statements?worker=w"))

        self.assertEqual((own.version(), others.version()), (1, 1))
        table.delete("id = 1")
        self.assertEqual(self.http("GET", f"{own.name}/history?limit=1")["commits"][0]["token"], "team")


del WithWorker
