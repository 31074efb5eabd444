"""Writes as many decimals as the file's name says. Polars gets their bounds wrong if pages differ in sign."""

import sys
from pathlib import Path

import polars as pl

file = Path(sys.argv[1])
rows = int(file.stem)
balances = pl.int_range(rows, eager=True) - rows // 2
pl.DataFrame({"balance": balances.cast(pl.Decimal(38, 2))}).write_parquet(file, row_group_size=rows)
