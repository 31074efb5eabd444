"""What Python writes, Java reads, and the other way round. Each commit lands once. On a directory and on S3."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import rig
from samples import EVERY_TYPE, SCALARS, shown

import ledgerline
from ledgerline._folder import open_folder

IDS = pa.schema([("id", pa.int64())])


class DirectoryTest(rig.Cluster):
    def test_java_and_python_agree_on_every_type(self) -> None:
        plain, split = self.new_table(EVERY_TYPE.schema), self.new_table(EVERY_TYPE.schema, *SCALARS)
        by_java = self.new_table(EVERY_TYPE.schema, *SCALARS)
        source = self.folder / "source.parquet"
        pq.write_table(EVERY_TYPE, source)

        self.assertEqual([plain.append(EVERY_TYPE), split.append(EVERY_TYPE)], [1, 1])
        self.command("append", by_java.name, str(source))

        for table in (plain, split, by_java):
            self.assertEqual(shown(table.scan().to_table()), shown(EVERY_TYPE))
        for table in (plain, split):
            self.assertNotIn("notice", self.command("verify", table.name, "--data").lower())
        ours, theirs = ({str(sorted(f.partition_values.items())) for f in t.scan().files} for t in (split, by_java))
        self.assertEqual(ours, theirs)
        counts = [f"(SELECT count(*) FROM (FROM {t.name} INTERSECT FROM '{source}'))" for t in (plain, split)]
        counts += [f"(SELECT count(*) FROM {plain.name} WHERE {where})" for where in ("wide > 1e300", "box.w > 5")]
        answer = self.command("query", f"SELECT [{', '.join(counts)}] AS counts", "--format", "json")
        self.assertEqual(json.loads(answer), {"counts": [5, 5, 1, 1]})

        self.command("delete", plain.name, "--where", "id = 1")
        self.assertEqual(shown(plain.scan().to_table()), shown(EVERY_TYPE.take([0, 2, 3, 4])))
        self.assertEqual(shown(plain.scan(version=1).to_table()), shown(EVERY_TYPE))
        self.assertEqual([change.removes for change in plain.changes(1)], [[plain.scan(version=1).files[0].path]])

    def test_a_commit_whose_reply_is_lost_lands_once(self) -> None:
        table = self.new_table(IDS)
        replies: list[bytes] = []

        def lose_the_first_two(body: bytes) -> bytes | None:
            replies.append(body)
            return [None, body[:3], body][len(replies) - 1]

        through = ledgerline.connect(self.proxy(self.url, "/commits", lose_the_first_two)).table(table.name)

        self.assertEqual(through.append(pa.table({"id": [7]})), 1)
        self.assertEqual((len(replies), table.scan().to_table()["id"].to_pylist()), (3, [7]))

    def test_writers_go_on_when_the_sequencer_is_killed_before_its_reply(self) -> None:
        process, doomed = self.start_coordinator()
        ledgerline.connect(doomed).create_table("killed", IDS).append(pa.table({"id": [0]}))
        dying = self.proxy(doomed, "/commits", lambda body: process.kill())
        # Each client begins at a coordinator that it draws at random.
        tables = [ledgerline.connect([dying] * 9 + [self.url]).table("killed") for _ in range(12)]

        with ThreadPoolExecutor(4) as threads:
            versions = list(threads.map(lambda n: tables[n].append(pa.table({"id": [n + 1]})), range(12)))

        self.assertEqual(process.wait(60), -9)
        self.assertEqual(sorted(versions), list(range(2, 14)))
        self.assertEqual(sorted(tables[0].scan().to_table()["id"].to_pylist()), list(range(13)))


class S3Test(DirectoryTest):
    on_s3 = True

    def test_nothing_is_stored_without_the_encryption_that_is_asked_for(self) -> None:
        table = self.new_table(IDS)
        table.append(pa.table({"id": [1]}))
        for name, value in (("LEDGERLINE_S3_SSE", "aws:kms"), ("LEDGERLINE_S3_SSE_KMS_KEY_ID", "key")):
            with mock.patch.dict("os.environ", {name: value}):
                self.assertRaisesRegex(ledgerline.BadRequestError, name, table.append, pa.table({"id": [2]}))
                self.assertEqual(table.scan().to_table()["id"].to_pylist(), [1])

    def test_a_large_upload_whose_end_is_cut_is_repeated_or_fails_the_append(self) -> None:
        # So many files that the writer looks for only a sample of them.
        notes = [random.randbytes(12_000_000 if day == 1 else 1) for day in range(200)]
        rows = pa.table({"day": range(200), "note": notes})
        table = self.new_table(rows.schema, "day")
        cuts = [True] * 4
        self.cut_s3_replies(lambda method, path: method == "POST" and "uploadId=" in path and bool(cuts) and cuts.pop())

        self.assertRaisesRegex(ledgerline.BusyError, "did not keep the upload", table.append, rows)
        self.assertEqual((table.append(rows), cuts), (1, []))
        self.assertTrue(table.scan("day = 1").to_table()["note"].to_pylist() == [notes[1]])

    def test_a_cut_reply_is_no_damage_but_an_empty_file_is(self) -> None:
        table = self.new_table(IDS)
        table.append(pa.table({"id": [7]}))
        due: list[str] = []
        self.cut_s3_replies(lambda method, path: due[-1:] == [method] and bool(due.pop()))

        for method in ("HEAD", "GET"):
            due[:] = [method] * 4
            self.assertRaisesRegex(ledgerline.BusyError, "cut off", table.scan().to_table)
            self.assertEqual((table.scan().to_table()["id"].to_pylist(), due), ([7], []))
        open_folder(self.http("GET", table.name)["location"]).create(table.scan().files[0].path, b"")
        self.assertRaisesRegex(ledgerline.CorruptError, "has 0 bytes", table.scan().to_table)
