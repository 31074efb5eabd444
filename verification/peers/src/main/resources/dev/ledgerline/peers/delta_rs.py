"""delta-rs as a RowsEngine. Its arguments are the table's location and a query's parallelism."""

import functools
import json
import os
import sys

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
import pyarrow.parquet as pq
from deltalake import DeltaTable

store = {"AWS_ENDPOINT_URL": os.environ["AWS_ENDPOINT_URL_S3"], "AWS_ALLOW_HTTP": "true", "AWS_CONDITIONAL_PUT": "etag"}
table = DeltaTable(sys.argv[1], storage_options=store)
threads = int(sys.argv[2])
pa.set_io_thread_count(threads)


@functools.lru_cache(1)
def dataset(version: int) -> ds.Dataset:
    return table.to_pyarrow_dataset()


def query(sql: str) -> object:
    """Takes only the shipment from the SQL. Arrow reads many files at once, where QueryBuilder reads one."""
    table.update_incremental()
    where = pc.field("shipment_id") == int(sql.split()[-1])
    rows = dataset(table.version()).to_table(["pieces", "tracking_code"], where, fragment_readahead=threads)
    return f"{len(rows)} {pc.sum(rows['pieces'])} {pc.max(rows['tracking_code'])}"


def merge(source: str) -> object:
    table.update_incremental()
    on = "t.shipment_id = s.shipment_id AND t.event_time = s.event_time"
    upsert = table.merge(pq.read_table(source), on, source_alias="s", target_alias="t", streamed_exec=False)
    return upsert.when_matched_update_all().when_not_matched_insert_all().execute()["num_target_rows_updated"]


for line in sys.stdin:
    verb, argument = json.loads(line)
    print("answer:", {"query": query, "merge": merge}[verb](argument), flush=True)
