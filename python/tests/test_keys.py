"""The keys that appends supply, and those that a worker reads from files in each of Parquet's forms."""

import json
import random
import subprocess
import time
import uuid
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import rig

import ledgerline

SCHEMA = pa.schema([("id", pa.int64()), ("small", pa.int8()), ("code", pa.string()), ("raw", pa.binary())])
FORMS: list[dict[str, Any]] = [
    {"compression": "gzip", "write_page_checksum": True},
    {"compression": "zstd", "data_page_version": "2.0", "dictionary_pagesize_limit": 64},
    {"compression": "lz4", "column_encoding": {"id": "DELTA_BINARY_PACKED", "code": "DELTA_BYTE_ARRAY"}},
    {"data_page_version": "2.0", "column_encoding": {"id": "BYTE_STREAM_SPLIT", "code": "DELTA_LENGTH_BYTE_ARRAY"}},
    {"compression": "none", "column_encoding": "PLAIN"},
]
RANGES = {"int64": (-(2**63), 2**63), "int32": (-(2**31), 2**31), "uint32": (0, 2**32), "uint64": (0, 2**63)}


class KeysTest(rig.Cluster):
    def keyed_table(self, *key_columns: str) -> ledgerline.Table:
        return self.client.create_table(f"t{uuid.uuid4().hex}", SCHEMA, key_columns=key_columns)

    def planned(self, table: ledgerline.Table, where: str) -> int:
        return int(self.http("POST", f"{table.name}/files", {"where": where})["end"]["files"])

    def add(self, table: ledgerline.Table, path: str, **more: object) -> None:
        size = (self.location(table) / path).stat().st_size
        self.http("POST", f"{table.name}/commits", {"add": {"path": path, "size": size, **more}})

    def test_an_append_hashes_as_the_coordinator_does(self) -> None:
        table = self.keyed_table(*SCHEMA.names)
        codes = ["", "a", "1234567", "12345678", "123456789", "😀" * 300, None, "a"]
        ids = [-(2**63), -1, 0, 2**63 - 1, 5, 5, None, 7]
        raw = [b"", b"\0", b"\0\0", b"\xff" * 17, None, None, None, None]
        table.append(pa.table([ids, [-128, -1, 127, 3, 3, 3, 3, None], codes, raw], schema=SCHEMA))
        table.append(pa.table({"small": [1]}))

        terms = [f"id = {n}" for n in ids if n is not None] + [f"code = '{c}'" for c in codes if c is not None]
        self.assertEqual(self.planned(table, " AND ".join([*terms, "small = -1"])), 1)
        self.assertEqual(self.planned(table, "id = 6 OR small = 2 OR code = 'b'"), 0)
        self.assertEqual(self.http("GET", f"{table.name}/keys")["filesWithoutKeys"], 0)
        self.command("verify", table.name, "--data")

    def test_a_large_append_leaves_no_value_out(self) -> None:
        table = self.keyed_table("id", "code")
        table.append(pa.table({"id": range(0, 400_000, 2), "code": [f"c{n // 3}" for n in range(200_000)]}))

        self.assertEqual([self.planned(table, where) for where in ("id = 399998", "id = 7", "code = 'c1x'")], [1, 0, 0])
        self.command("verify", table.name, "--data")

    def test_verify_finds_a_missing_key(self) -> None:
        table = self.keyed_table("id")
        pq.write_table(pa.table({"id": [1, 2]}), self.location(table) / "a.parquet")
        self.add(table, "a.parquet", keys={"id": [1, 3]})

        command = [rig.LAUNCHER, "verify", table.name, "--data", "--coordinator", self.url]
        done = subprocess.run(command, capture_output=True, text=True)

        self.assertEqual(done.returncode, 1)
        self.assertIn("a.parquet holds values of 'id' that its keys lack", done.stdout)

    def test_a_worker_reads_every_form_and_reports_what_it_cannot(self) -> None:
        table = self.keyed_table()
        folder, draw = self.location(table), random.Random(3)
        conditions = []
        for kind, (low, high) in RANGES.items():
            ids = [low, high - 1, *(draw.randrange(low, high) for _ in range(298))]
            codes = sorted(f"{kind}-{'é' * draw.randrange(9)}{n}" for n in ids)
            conditions.append(" AND ".join(f"id = {n} AND code = '{c}'" for n, c in zip(ids, codes, strict=True)))
            rows = pa.table({"id": pa.array([None, *ids, None], kind), "code": [*codes, None, None]})
            for number, form in enumerate(FORMS):
                sizes = {"row_group_size": 290, "data_page_size": 1, "write_batch_size": 270}
                path = f"{kind}-{number}.parquet"
                pq.write_table(rows, folder / path, use_dictionary="column_encoding" not in form, **sizes, **form)
                self.add(table, path)
        pq.write_table(pa.table({"ID": ["7"], "code": [7]}), folder / "mistyped.parquet")
        damaged = bytearray((folder / "int64-0.parquet").read_bytes())
        damaged[100] ^= 1
        (folder / "damaged.parquet").write_bytes(damaged)
        (folder / "text.parquet").write_text("id\n7\n")
        for path in ("mistyped.parquet", "damaged.parquet", "text.parquet"):
            self.add(table, path)
        (folder / "missing.parquet").touch()
        self.http("POST", f"{table.name}/commits", {"add": {"path": "missing.parquet", "size": 99}})
        (folder / "missing.parquet").unlink()
        self.command("alter", table.name, "--key-columns", "id,code")
        self.assertIn("No worker", self.command("describe", table.name))
        version = table.version()

        self._start(str(rig.LAUNCHER), "worker", "--coordinator", self.url)
        deadline = time.monotonic() + 120
        while (seen := self.http("GET", f"{table.name}/keys"))["unreadableFiles"] != 4 or seen["filesWithoutKeys"] != 4:
            self.assertLess(time.monotonic(), deadline, json.dumps(seen))
            time.sleep(0.1)

        self.assertEqual((table.version(), self.planned(table, "id = 7")), (version, len(RANGES) * len(FORMS) + 4))
        table.append(pa.table({"small": [1]}))
        self.assertEqual(self.planned(table, "id = 7"), 4)
        # The damaged file's other column is sound.
        self.assertEqual([self.planned(table, where) - len(FORMS) for where in conditions], [4, 3, 3, 3])
