# DuckDB filters a dataset's floats by Arrow's rules

Open. It was there before queries pruned a scan.

**Found by** the author of `to_dataset()`'s pruning.

**How it shows.** With DuckDB 1.5.1 and pyarrow 25, these differ from the same rows in DuckDB's own table, on a `float` and on a `double`.

| Query | On `to_dataset()` |
| --- | --- |
| `x > 1`, `x >= 1`, `NOT (x < 1)` | misses NaN |
| `x IN (0, 7)`, `x IN ('nan', 2)`, a join on `x` | can miss the zero or NaN of the other sign |
| `x <= 'nan'` | keeps nulls |

**Cause.** DuckDB turns a filter into an expression of Arrow, and does not test the rows again. To DuckDB, NaN is the greatest number. In Arrow it is neither above nor below any, and a list goes by bits.
A plain `pyarrow.Table` gives the same wrong rows. A plain dataset of Parquet files with statistics misses more, as for `x <> 1`.
Polars' `scan_pyarrow_dataset` also misses NaN for `x > 1`.

**Pruning is not at fault.** 67 queries gave the same rows as with the earlier `to_dataset()`, which read everything: on files with and without statistics, and with `x` as a partition column.
102 filters on `to_polars()` gave the rows that they give on the collected frame. Bounds of floats in a footer are never used.

**Why it is not fixed.** The dataset gets the same `x > 1` from DuckDB as from a caller of pyarrow, for whom NaN must fail it.
A source that DuckDB cannot hand filters to would be right, but every query would read the whole scan.

**Way round.** With `SET disabled_optimizers = 'filter_pushdown,join_filter_pushdown'`, every query that was tried was right. The first alone seemed enough, but left 18 of 28 joins wrong on a plain dataset.
The scan's own `where` still prunes, and orders NaN as DuckDB does.

**Test.** In `test_scan.py`, the expected failure `test_duckdb_filters_floats_as_on_its_own_tables`, and the tests before and after it.
