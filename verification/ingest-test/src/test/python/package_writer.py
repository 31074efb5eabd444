"""package_writer.py NAME EVENTS COORDINATORS: appends numbered batches, and may be killed at any time."""

import sys
import time

import pyarrow as pa
from events import ROWS_PER_BATCH, batch

import ledgerline


def main(source: str, count: int, coordinators: str) -> None:
    table = ledgerline.connect(coordinators).table("events")
    schema = table.schema()
    landed = table.scan(f"source = '{source}'", columns=["id"]).to_table().num_rows // ROWS_PER_BATCH
    # The last batch is sent again, as by a writer that has not heard of its success.
    for epoch in range(max(0, landed - 1), count // ROWS_PER_BATCH):
        table.append(pa.Table.from_pylist(batch(source, epoch), schema), app=source, epoch=epoch)
        time.sleep(0.4)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), sys.argv[3])
