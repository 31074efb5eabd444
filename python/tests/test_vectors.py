"""Tables with deletion vectors."""

import pyarrow as pa
import rig

import ledgerline


class VectorsTest(rig.Cluster):
    def test_scans_skip_deleted_rows_and_lists_of_files_are_refused(self) -> None:
        table = self.new_table(pa.schema([("id", pa.int64())]))
        self.command("alter", table.name, "--deletion-vectors")
        left = set(range(300_000))
        table.append(pa.table({"id": sorted(left)}))
        # Arrays, a bitmap and a run, and then so many containers that they have offsets again.
        for where, gone in (
            ("id IN (0, 65535)", {0, 65535}),
            ("id BETWEEN 70000 AND 99999 AND id % 2 = 0", range(70_000, 100_000, 2)),
            ("id BETWEEN 140000 AND 149999", range(140_000, 150_000)),
            ("id = 299999", {299_999}),
        ):
            self.command("delete", table.name, "--where", where)
            left.difference_update(gone)
            self.assertTrue(sorted(table.scan().to_table()["id"].to_pylist()) == sorted(left), where)

        self.assertEqual(table.scan("id < 2").to_table().to_pylist(), [{"id": 1}])
        self.assertTrue(table.files(deletion_vectors=True)[0].deletion_vector)
        self.assertRaisesRegex(ledgerline.BadRequestError, "deletion vectors", table.files)
        self.assertRaisesRegex(ledgerline.BadRequestError, "deletion vectors", list, table.changes(0))
