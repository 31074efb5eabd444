#!/usr/bin/env python3
"""PyIceberg's != gives the rows of files from before a column was added, and stops giving them after packing.
--control has the column from the start. A refusal counts as right.
"""

from clientlib import CONTROL, Site, main

JOB = """
import os, pyiceberg.catalog, pyiceberg.exceptions
catalog = pyiceberg.catalog.load_catalog("l", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
try:
    result(sorted(catalog.load_table("default.t").scan(row_filter="status != 'lost'").to_arrow()["id"].to_pylist()))
except pyiceberg.exceptions.BadRequestError:
    result(None)
"""


def test(site: Site) -> list[str]:
    site.start()
    site.must("create", "t", "--schema", "id long, status string" if CONTROL else "id long")
    site.must("append", "t", site.write("old.csv", "id\n1\n"))
    if not CONTROL:
        site.must("alter", "t", "--add-column", "status string")
    site.must("append", "t", site.write("new.csv", "id,status\n2,\n3,lost\n4,sent\n"))
    before = site.python(JOB)
    site.must("optimize", "t")
    after = site.python(JOB)
    return [] if before in (None, [4]) and after == [4] else [f"it gives {before}, and after packing {after}"]


main(test)
