"""A PyIceberg append with 0.0 and -0.0 in a partition column commits those rows twice."""

from clientlib import Site, main

JOB = """
import os, pyarrow as pa, pyiceberg.catalog
catalog = pyiceberg.catalog.load_catalog("ledger", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
celsius = [round(each, 0) for each in (0.2, 0.3 if control else -0.3, 4.1)]
try:
    catalog.load_table("default.t").append(pa.table({"id": [1, 2, 3], "celsius": celsius}))
    result(None)
except Exception as refusal:
    result(str(refusal))
"""


def test(site: Site) -> list[str]:
    site.start()
    columns = ("--schema", "id long, celsius double", "--partition-by", "celsius")
    site.must("create", "t", *columns, "--property", "iceberg.appends=true")
    refusal = site.python(JOB)
    ids = [row["id"] for row in site.rows("SELECT id FROM t ORDER BY id")]
    print(refusal, ids)
    return [] if ids == ([] if refusal else [1, 2, 3]) else [f"the ids 1, 2 and 3 were appended, and it has {ids}"]


main(test)
