"""What scans read, and how they reach other libraries."""

from datetime import timedelta, timezone

import pyarrow as pa
import rig

import ledgerline

IDS = pa.schema([("id", pa.int64())])


def ids(scan: ledgerline.Scan) -> list[int]:
    return sorted(scan.to_table()["id"].to_pylist())


class ScanTest(rig.Cluster):
    def test_a_tag_or_a_time_names_the_version(self) -> None:
        table = self.new_table(IDS)
        table.append(pa.table({"id": [1]}))
        then = table.history(1)[0].time
        self.http("PATCH", table.name, {"tags": {"first": 1}})
        table.append(pa.table({"id": [2]}))

        self.assertEqual(ids(table.scan(tag="first")), [1])
        for time in (then, then.astimezone(timezone(timedelta(hours=2))), then.isoformat()):
            self.assertEqual(ids(table.scan(timestamp=time)), [1])
        self.assertRaisesRegex(ledgerline.BadRequestError, "time zone", table.scan, timestamp=then.replace(tzinfo=None))
        self.assertRaisesRegex(ledgerline.BadRequestError, "only one", table.scan, version=1, tag="first")
        self.assertRaisesRegex(ledgerline.LedgerlineError, "second", table.scan, tag="second")
