"""The feed of changed rows."""

import json
import tempfile
import urllib.request

import pyarrow as pa
import pyarrow.parquet as pq
import rig

import ledgerline


class ChangedRowsTest(rig.Cluster):
    def test_each_commit_shows_only_the_rows_that_it_changed(self) -> None:
        rows = pa.table({"id": [1, 2, 3, 3, *range(10, 20)], "n": [0] * 14, "tags": [["a", None]] * 14})
        for vectors in (False, True):
            table = self.new_table(rows.schema)
            if vectors:
                self.command("alter", table.name, "--deletion-vectors")
            first = table.append(rows)
            with tempfile.NamedTemporaryFile("w", suffix=".csv") as source:
                print("id,n\n1,7\n9,9", file=source, flush=True)
                self.command("merge", table.name, "--source", source.name, "--on", "id")
            self.command("update", table.name, "--set", "tags = ['b']", "--where", "id = 2")
            self.command("delete", table.name, "--where", "id = 3")
            self.command("optimize", table.name)

            changed = table.changed_rows(first).read_all().to_pylist()
            self.assertCountEqual(
                [
                    (row["id"], row["n"], row["tags"], row["_change_type"], row["_commit_version"] - first)
                    for row in changed
                ],
                [
                    (1, 0, ["a", None], "update_preimage", 1),
                    (1, 7, ["a", None], "update_postimage", 1),
                    (9, 9, None, "insert", 1),
                    (2, 0, ["a", None], "update_preimage", 2),
                    (2, 0, ["b"], "update_postimage", 2),
                    *[(3, 0, ["a", None], "delete", 3)] * 2,
                ],
            )
            self.assertEqual(
                table.changed_rows(0, first).read_all().select(rows.column_names).to_pylist(), rows.to_pylist()
            )
            self.assertEqual(table.changed_rows(table.version()).read_all().num_rows, 0)
            self.assertRaisesRegex(ledgerline.BadRequestError, "from 0 to", table.changed_rows, 99)

    def test_the_sign_of_a_zero_is_a_change_and_that_of_a_nan_is_not(self) -> None:
        rows = pa.table({"id": [1, 2], "kg": [-0.0, -float("nan")]})
        table = self.new_table(rows.schema)
        first = table.append(rows)
        self.command("update", table.name, "--set", "kg = abs(kg)", "--where", "true")
        self.assertEqual(table.changed_rows(first).read_all()["id"].to_pylist(), [1, 1])

    def test_a_merge_key_may_be_a_field(self) -> None:
        before = pa.table({"box": [{"id": 1, "kg": 10}, {"id": 2, "kg": 20}]})
        table = self.new_table(before.schema)
        first = table.append(before)
        (old,) = self.location(table).glob("*.parquet")
        new = old.with_name("merged.parquet")
        pq.write_table(pa.table({"box": [{"id": 1, "kg": 11}, {"id": 3, "kg": 30}]}), new)
        actions = [{"remove": {"path": old.name}}, {"add": {"path": new.name, "size": new.stat().st_size}}]
        url = f"{self.url}/v1/tables/{table.name}/commits?readVersion={first}&mergeKey=box.id"
        headers = {"Authorization": f"Bearer {rig.TOKENS['admin']}"}
        body = "\n".join(map(json.dumps, actions)).encode()
        urllib.request.urlopen(urllib.request.Request(url, body, headers)).close()

        self.assertCountEqual(
            [(row["box"]["kg"], row["_change_type"]) for row in table.changed_rows(first).read_all().to_pylist()],
            [(10, "update_preimage"), (11, "update_postimage"), (20, "delete"), (30, "insert")],
        )
