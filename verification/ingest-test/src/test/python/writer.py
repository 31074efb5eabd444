"""writer.py NAME EVENTS CATALOG: appends numbered batches with stock PyIceberg, and may be killed at any time."""

import json
import sys
import time

import pyarrow as pa
from events import ROWS_PER_BATCH, batch
from pyiceberg.catalog import load_catalog


def main(source: str, count: int, catalog: dict[str, str]) -> None:
    table = load_catalog("ledger", **catalog).load_table("default.events")
    marks = [each.summary for each in table.snapshots() if each.summary and each.summary["ledgerline.app"] == source]
    # The last batch is sent again, as by a writer that has not heard of its success.
    first = int(marks[-1]["ledgerline.epoch"] or 0) if marks else 0
    for epoch in range(first, count // ROWS_PER_BATCH):
        rows = pa.Table.from_pylist(batch(source, epoch), table.schema().as_arrow())
        table.append(rows, snapshot_properties={"ledgerline.app": source, "ledgerline.epoch": str(epoch)})
        time.sleep(0.4)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), json.loads(sys.argv[3]))
