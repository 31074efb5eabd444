"""writer.py NAME EVENTS CATALOG: appends numbered batches with stock PyIceberg, and may be killed at any time."""

import json
import sys
import time
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import pyarrow as pa
from pyiceberg.catalog import load_catalog

ROWS_PER_BATCH = 10


def event(source: str, number: int) -> dict[str, object]:
    clock = datetime(1970, 1, 1) + timedelta(milliseconds=number)
    return {
        "source": source,
        "id": number,
        "day": date(1970, 1, 1 + number % 2),
        "ok": number % 2 == 0,
        "tiny": number % 100,
        "small": number % 1000,
        "whole": number,
        "ratio": number / 2,
        "kg": number / 4,
        "fee": Decimal(number).scaleb(-2),
        "seen": clock.replace(tzinfo=UTC),
        "clock": clock,
        "seal": str(number).encode(),
        "box": {"width": number},
        "tags": [source],
        "extras": {"k": number},
    }


def main(source: str, count: int, catalog: dict[str, str]) -> None:
    table = load_catalog("ledger", **catalog).load_table("default.events")
    marks = [each.summary for each in table.snapshots() if each.summary and each.summary["ledgerline.app"] == source]
    # The last batch is sent again, as by a writer that has not heard of its success.
    first = int(marks[-1]["ledgerline.epoch"] or 0) if marks else 0
    for epoch in range(first, count // ROWS_PER_BATCH):
        events = [event(source, epoch * ROWS_PER_BATCH + row) for row in range(ROWS_PER_BATCH)]
        rows = pa.Table.from_pylist(events, table.schema().as_arrow())
        table.append(rows, snapshot_properties={"ledgerline.app": source, "ledgerline.epoch": str(epoch)})
        time.sleep(0.4)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), json.loads(sys.argv[3]))
