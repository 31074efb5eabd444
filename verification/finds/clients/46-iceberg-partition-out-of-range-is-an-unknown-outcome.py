"""An Iceberg append whose partition value does not fit a byte gets an internal error, and so an unknown outcome."""

from clientlib import Site, main

JOB = """
import os, pyarrow as pa, pyiceberg.catalog
catalog = pyiceberg.catalog.load_catalog("ledger", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
values = {"dock": [3 if control else 300], "gate": [300 if control else 3]}
try:
    catalog.load_table("default.t").append(pa.table({k: pa.array(v, pa.int32()) for k, v in values.items()}))
    result(["none", ""])
except Exception as refusal:
    result([type(refusal).__name__, str(refusal)])
"""


def test(site: Site) -> list[str]:
    site.start()
    columns = ("--schema", "dock byte, gate byte", "--partition-by", "dock")
    site.must("create", "t", *columns, "--property", "iceberg.appends=true")
    error, text = site.python(JOB)
    print(error, text)
    return [] if error == "BadRequestError" else [f"the error is {error}, and no refusal"]


main(test)
