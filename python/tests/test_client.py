"""Listing, creating and dropping tables, and handles in other processes."""

import multiprocessing
import pickle
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import timedelta
from http.server import BaseHTTPRequestHandler

import pandas as pd
import polars as pl
import pyarrow as pa
import rig

import ledgerline

ONE = pa.table({"id": [1], "name": ["a"]})


class ClientTest(rig.Cluster):
    def test_comments_are_set_and_removed(self) -> None:
        rows = pa.table({"id": [1], "box": [{"w": 2}]})
        table = self.client.create_table("hr.noted", rows, comment="Parcels", column_comments={"box.w": "in cm"})
        self.assertEqual((table.comment(), table.column_comments()), ("Parcels", {"box.w": "in cm"}))
        self.assertEqual(table.set_comment("Its number", "id"), 1)
        table.set_comment(None, "box.w")
        table.set_comment(None)
        table.append(rows)
        self.assertEqual((table.comment(), table.column_comments()), (None, {"id": "Its number"}))
        with self.assertRaisesRegex(ledgerline.BadRequestError, "no column absent"):
            table.set_comment("x", "absent")

    def test_tables_are_listed_by_namespace_and_dropped(self) -> None:
        names = ["eu.fin.b", "eu.a", "default.c", "plain", "eu.B", "europe.d"]
        for name in names:
            self.client.create_table(name, ONE)
        self.assertEqual([name for name in self.client.tables() if name in names], sorted(names))
        self.assertEqual(self.client.tables("eu"), ["eu.B", "eu.a"])
        self.assertEqual([name for name in self.client.tables("default") if name in names], ["plain"])
        self.assertEqual([self.client.tables(each) for each in ("eu.fin", "e", "")], [["eu.fin.b"], [], []])

        losses = [None]
        url = self.proxy(self.url, "eu.a", lambda body: body or (losses.pop() if losses else body))
        ledgerline.connect(url).drop_table("eu.a")
        self.assertEqual((self.client.tables("eu"), losses), (["eu.B"], []))
        self.assertRaises(ledgerline.NotFoundError, self.client.drop_table, "eu.a")
        for name in ("", "..", None):
            self.assertRaisesRegex(ledgerline.BadRequestError, "not a table's name", self.client.drop_table, name)

    def test_settings_are_given_at_creation(self) -> None:
        self.client.create_table(
            "tuned",
            ONE.schema,
            upkeep="auto",
            cluster_by=["name", "id"],
            target_size="64MiB",
            deletion_vectors=True,
            retention=timedelta(days=30),
            checkpoint_interval=50,
            properties={"team": "finance"},
        )
        table = self.http("GET", "tuned")
        self.assertEqual((table["retention"], table["checkpointInterval"]), ("P30D", 50))
        settings = {"upkeep": "auto", "clusterBy": "name,id", "targetFileSize": "64MiB", "deletionVectors": "true"}
        self.assertEqual(table["properties"], settings | {"team": "finance"})
        for words, setting in {
            "auto or manual": {"upkeep": "yes"},
            "nope": {"cluster_by": "nope"},
            "'retention' must be a timedelta": {"retention": 30},
            "True or False": {"deletion_vectors": "false"},
            "'team' must be text": {"properties": {"team": 1}},
            "among the properties too": {"upkeep": "auto", "properties": {"upkeep": "manual"}},
        }.items():
            with self.subTest(words), self.assertRaisesRegex(ledgerline.BadRequestError, words):
                self.client.create_table("untuned", ONE.schema, **setting)
        self.assertNotIn("untuned", self.client.tables())

    def test_a_schema_comes_from_any_frame(self) -> None:
        frame = pl.from_arrow(ONE)
        by_index = pd.DataFrame({"name": ["a"]}, pd.Index([1], name="id"))
        for number, given in enumerate([ONE, ONE.to_pandas(), by_index, frame, frame.schema, frame.lazy()]):
            table = self.client.create_table(f"framed{number}", given)
            self.assertEqual((table.schema(), table.version()), (ONE.schema, 0))
        for given in ("id long", ["id"], {"id": pl.Int64}, None):
            self.assertRaisesRegex(ledgerline.SchemaError, "Give a schema", self.client.create_table, "bad", given)

    def test_a_repeat_says_how_long_the_caller_has_waited(self) -> None:
        waits = []

        class BusyAtFirst(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                waits.append(self.headers["Ledgerline-Waited-Ms"])
                time.sleep(0.05)
                self.send_response_only(503 if len(waits) < 3 else 200)
                self.end_headers()
                self.wfile.write(b'{"tables": []}')

        self.assertEqual(ledgerline.connect(self.serve(BusyAtFirst)).tables(), [])
        first, second, third = waits
        self.assertIsNone(first)
        self.assertGreaterEqual(int(second), 50)
        self.assertGreaterEqual(int(third), int(second) + 50)

    def test_an_append_tells_that_it_was_skipped(self) -> None:
        table = self.new_table(ONE.schema)
        results = [table.append(ONE, app="job", epoch=epoch) for epoch in (5, 0)] + [table.append(ONE[:0])]
        results = pickle.loads(pickle.dumps(results))
        self.assertEqual([(each, each.skipped) for each in results], [(1, False), (1, True), (1, False)])

    def test_a_handle_serves_another_process_and_only_its_own_table(self) -> None:
        table = self.client.create_table("shared", ONE)
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as processes:
            self.assertEqual(processes.submit(table.append, ONE).result(120), 1)
            self.assertIn("shared", processes.submit(self.client.tables).result(120))
        pickled = pickle.dumps(table)
        self.assertNotIn(rig.TOKENS["admin"].encode(), pickled)
        self.client.drop_table("shared")
        self.client.create_table("shared", ONE)
        self.assertRaises(ledgerline.NotFoundError, pickle.loads(pickled).append, ONE)
