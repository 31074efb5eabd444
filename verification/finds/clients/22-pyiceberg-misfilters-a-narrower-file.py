#!/usr/bin/env python3
"""A committed file holds a float for a double column. PyIceberg rounds the literal to it, and is not refused.
--control stores the same values as doubles. A refusal counts as right.
"""

from clientlib import Site, main

WRITE = """
import os, pyarrow as pa, pyarrow.parquet as pq
kg = pa.array([0.1, 0.7], pa.float32())
pq.write_table(pa.table({"id": [1, 2], "kg": kg.cast(pa.float64()) if control else kg}), "store/t/a.parquet")
result(json.dumps({"add": {"path": "a.parquet", "size": os.path.getsize("store/t/a.parquet")}}))
"""
READ = """
import os, pyiceberg.catalog, pyiceberg.exceptions
catalog = pyiceberg.catalog.load_catalog("l", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
try:
    result(catalog.load_table("default.t").scan(row_filter="kg > 0.1 and kg < 0.7").to_arrow()["id"].to_pylist())
except pyiceberg.exceptions.BadRequestError:
    result(None)
"""


def test(site: Site) -> list[str]:
    site.start()
    site.must("create", "t", "--schema", "id long, kg double")
    site.must("commit", "t", site.write("actions", site.python(WRITE)))
    wanted = [row["id"] for row in site.rows("SELECT id FROM t WHERE kg > 0.1 AND kg < 0.7 ORDER BY id")]
    got = site.python(READ)
    return [] if got in (None, wanted) else [f"PyIceberg gives {got}, and query {wanted}"]


main(test)
