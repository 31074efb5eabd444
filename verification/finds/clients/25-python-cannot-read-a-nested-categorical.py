#!/usr/bin/env python3
"""Python's scan fails on a registered file that has a categorical inside a struct, and two row groups.
--control writes one row group.
"""

from clientlib import Site, main

WRITE = """
import ledgerline, polars as pl, pyarrow as pa
ledgerline.connect().create_table("t", pa.schema([("stop", pa.struct([("port", pa.string())]))]))
rows = pl.DataFrame({"port": ["Hull", "Kiel"] * 50}).select(stop=pl.struct(pl.col("port").cast(pl.Categorical)))
result(rows.write_parquet("store/t/a.parquet", row_group_size=100 if control else 50))
"""
READ = """
import ledgerline
try:
    result(ledgerline.connect().table("t").scan().to_table().num_rows)
except ledgerline.LedgerlineError as failure:
    result(repr(failure))
"""


def test(site: Site) -> list[str]:
    site.start()
    site.python(WRITE)
    site.must("append", "t", "--register", "store/t/a.parquet")
    site.must("verify", "t", "--data")
    got = site.python(READ)
    return [] if got == 100 else [f"the scan of a sound table gives {got}"]


main(test)
