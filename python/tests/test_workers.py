"""Changes of rows while workers and coordinators are missing, or die."""

import signal
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
from test_changes import MONDAY, TUESDAY, WithLoads, loads, rows_of

import ledgerline
from ledgerline import Changed


class NoWorkerTest(WithLoads):
    def test_the_refusal_names_the_command_and_leaves_nothing(self) -> None:
        table = self.filled()
        for call in (lambda: table.delete("true"), lambda: table.merge(loads((1, MONDAY, 1)), "id")):
            self.assertRaisesRegex(ledgerline.NoWorkerError, "ledgerline worker", call)
        self.assertEqual((table.version(), list((self.location(table) / "_staging").iterdir())), (1, []))

    def test_partitions_and_tables_are_overwritten_all_the_same(self) -> None:
        table = self.filled()
        table.append(loads((4, None, 0)))
        self.assertEqual(table.overwrite(loads((5, MONDAY, 1)), "DAY < DATE '2026-12-08'"), Changed(3, 1, 0, 2))
        self.assertEqual(rows_of(table), [(3, TUESDAY, 0), (4, None, 0), (5, MONDAY, 1)])
        for stray in (TUESDAY, None):
            with self.assertRaisesRegex(ledgerline.BadRequestError, "false or null for 1 of"):
                table.overwrite(loads((6, MONDAY, 1), (7, stray, 1)), "day = '2026-12-07'")
        self.assertEqual(table.overwrite(loads(), "day IS NULL"), Changed(4, deleted=1))
        self.assertEqual(table.overwrite(loads(), "day IS NULL"), Changed(4))
        self.assertEqual(table.overwrite(loads((8, None, 0)), app="job", epoch=1), Changed(5, 1, 0, 2))
        self.assertEqual(table.overwrite(loads(), app="job", epoch=1), Changed(5, skipped=True))
        self.assertEqual(rows_of(table), [(8, None, 0)])
        self.await_no_leftovers(table)

    def test_an_overwrite_counts_marked_files_and_those_without_statistics(self) -> None:
        table = self.client.create_table("marked", pa.schema([("id", pa.int64())]), deletion_vectors=True)
        table.append(pa.table({"id": range(100)}))
        self.command("delete", table.name, "--where", "id < 3")
        self.assertEqual(table.overwrite(pa.table({"id": [1]})).deleted, 97)
        file = self.location(table) / "bare.parquet"
        pq.write_table(pa.table({"id": [2, 3]}), file)
        self.http("POST", f"{table.name}/commits", {"add": {"path": file.name, "size": file.stat().st_size}})
        self.assertEqual(table.overwrite(pa.table({"id": [4]})).deleted, 3)

    def test_an_overwrite_that_loses_its_race_and_its_replies_lands_once(self) -> None:
        table = self.filled()
        rivals = [loads((9, MONDAY, 9))]

        def after_a_rival(body: bytes) -> bytes | None:
            return table.overwrite(rivals.pop(), "day = '2026-12-07'") and None if rivals else body

        slow = ledgerline.connect(self.proxy(self.url, "/result", after_a_rival)).table(table.name)
        self.assertEqual(slow.overwrite(loads((5, MONDAY, 1)), "day = '2026-12-07'"), Changed(3, 1, 0, 1))
        self.assertEqual(rows_of(table), [(3, TUESDAY, 0), (5, MONDAY, 1)])


class CrashTest(WithLoads):
    def test_a_change_lands_once_whoever_dies(self) -> None:
        coordinator, url = self.start_coordinator()
        table = self.filled()
        threads = self.enterContext(ThreadPoolExecutor(1))

        def freeze_in_a_change(urls: str, worker: subprocess.Popen[str]) -> tuple[Future[Changed], Changed]:
            """Counts up until the worker is caught with its merge open. Returns that change, and its right result."""
            handle = ledgerline.connect(urls).table(table.name)
            handle._routes._transport._home = 0
            while True:
                known, expected = self.open_merges(table), Changed(table.version() + 1, updated=1)
                change = threads.submit(handle.update, {"n": "n + 1"}, "id = 1 AND list_sum(range(n + 10000000)) > 0")
                while not change.done():
                    if any(each not in known and each["missingTasks"] for each in self.open_merges(table)):
                        worker.send_signal(signal.SIGSTOP)
                        return change, expected
                self.assertEqual(change.result(), expected)

        first = self.start_worker(f"{self.url},{url}")
        self.await_worker(ledgerline.connect(url))
        with self.subTest("the coordinator"):
            change, expected = freeze_in_a_change(f"{url},{self.url}", first)
            coordinator.kill()
            first.send_signal(signal.SIGCONT)
            self.assertEqual(change.result(120), expected)
            self.await_no_leftovers(table)

        with self.subTest("the worker"):
            change, expected = freeze_in_a_change(self.url, first)
            self.start_worker()
            first.kill()
            self.assertEqual(change.result(120), expected)

        for version, step in enumerate(["_commit", "Changed"], table.version() + 1):
            with self.subTest(f"the client, at {step}"):
                call = f"update({{'n': 'n + 1'}}, 'id = 1', app='job', epoch={version})"
                program = f"import os, ledgerline as l; l._rewrite.{step} = lambda *given: os._exit(9)"
                program += f"; l.connect('{self.url}').table('{table.name}').{call}"
                self.assertEqual(subprocess.run([sys.executable, "-c", program]).returncode, 9)
                repeat = table.update({"n": "n + 1"}, "id = 1", app="job", epoch=version)
                self.assertEqual((repeat.version, repeat.skipped), (version, step == "Changed"))
        self.assertEqual(rows_of(table)[0], (1, MONDAY, table.version() - 1))
