#!/usr/bin/env python3
"""Python's append writes footer bounds that leave NaN out, so an export's readers and PyIceberg miss that row.
--control appends the same rows with the command. A refusal counts as right.
"""

from clientlib import CONTROL, Site, main

APPEND = """
import ledgerline, pyarrow as pa
result(ledgerline.connect().table("t").append(pa.table({"id": [1, 2], "kg": [1.0, float("nan")]})))
"""
ICEBERG = """
import os, pyiceberg.catalog, pyiceberg.exceptions
catalog = pyiceberg.catalog.load_catalog("l", uri=os.environ["LEDGERLINE_COORDINATOR"] + "/iceberg")
try:
    result(catalog.load_table("default.t").scan(row_filter="kg != 1").to_arrow()["id"].to_pylist())
except pyiceberg.exceptions.BadRequestError:
    result(None)
"""
DELTA = """
import deltalake
result(deltalake.DeltaTable("store/t").to_pyarrow_table(filters=[("kg", "!=", 1.0)])["id"].to_pylist())
print(flush=True)
"""


def test(site: Site) -> list[str]:
    site.start()
    site.must("create", "t", "--schema", "id long, kg double")
    site.must("append", "t", site.write("rows.csv", "id,kg\n1,1\n2,NaN\n")) if CONTROL else site.python(APPEND)
    got = {"PyIceberg": site.python(ICEBERG)}
    if site.run("export", "t", "--store", site.store, "--to-delta", site.store + "/t").returncode != 2:
        got["delta-rs"] = site.python(DELTA, "SPARK_PYTHON")
    return [f"{reader} gives {ids} for kg != 1, not [2]" for reader, ids in got.items() if ids not in (None, [2])]


main(test)
