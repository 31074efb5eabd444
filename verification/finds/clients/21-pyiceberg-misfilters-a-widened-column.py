#!/usr/bin/env python3
"""After integer is widened to long, PyIceberg's !=, NOT, IN and NOT IN with a large number give wrong rows.
--control makes the column a long from the start. A refusal counts as right.
"""

from clientlib import CONTROL, Site, main

WANTED = {
    "x != 3000000000": [1, 2],
    "not (x > 3000000000)": [1, 2],
    "x in (1, 3000000000)": [1],
    "x not in (1, 3000000000) and x is not null": [2],
}
JOB = """
import os, pyiceberg.catalog, pyiceberg.exceptions
catalog = pyiceberg.catalog.load_catalog("l", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
def ids(where):
    try:
        return sorted(catalog.load_table("default.t").scan(row_filter=where).to_arrow()["id"].to_pylist())
    except pyiceberg.exceptions.BadRequestError:
        return None
result({where: ids(where) for where in %r})
"""


def test(site: Site) -> list[str]:
    site.start()
    site.must("create", "t", "--schema", "id long, x " + ("long" if CONTROL else "integer"))
    site.must("append", "t", site.write("rows.csv", "id,x\n1,1\n2,2147483647\n3,\n"))
    if not CONTROL:
        site.must("alter", "t", "--widen-column", "x long")
    got = site.python(JOB % list(WANTED))
    return [f"{where} gives {got[where]}, not {ids}" for where, ids in WANTED.items() if got[where] not in (None, ids)]


main(test)
