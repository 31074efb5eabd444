"""Writes one null and one text. Polars counts the null once for each of the two pages."""

import sys

import polars as pl

bounds = not sys.argv[1].endswith("unbounded.parquet")
statistics = {"null_count": True, "min": bounds, "max": bounds, "distinct_count": False}
pl.DataFrame({"note": [None, "x"]}).write_parquet(sys.argv[1], data_page_size=1, statistics=statistics)
