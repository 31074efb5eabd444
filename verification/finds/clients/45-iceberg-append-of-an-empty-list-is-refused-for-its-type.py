"""A sound PyIceberg append is refused for its type if a list of structs with a short is empty in all of its rows."""

from clientlib import CannotTell, Site, main

JOB = """
import os, subprocess, ledgerline, pyarrow as pa, pyiceberg.catalog
schema = pa.schema([("id", pa.int64()), ("boxes", pa.list_(pa.struct([("count", pa.int16())])))])
ledgerline.connect().create_table("t", schema)
subprocess.run([os.environ["LEDGERLINE"], "alter", "t", "--property", "iceberg.appends=true"], check=True)
catalog = pyiceberg.catalog.load_catalog("ledger", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
rows = pa.table({"id": [1], "boxes": [[{"count": 3}] if control else []]}, schema)
try:
    catalog.load_table("default.t").append(rows, snapshot_properties={"ledgerline.no-null-lists": "true"})
    result(None)
except Exception as refusal:
    result(str(refusal))
"""


def test(site: Site) -> list[str]:
    site.start()
    refusal = site.python(JOB)
    if refusal and "as a integer" not in refusal:
        raise CannotTell(refusal)
    return [refusal] if refusal else []


main(test)
