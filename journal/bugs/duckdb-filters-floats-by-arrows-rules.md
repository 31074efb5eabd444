# DuckDB and Polars filtered a dataset by Arrow's rules

Fixed.

**Found by** the author of `to_dataset()`'s pruning. A model tester found the case of `NULLS FIRST` (`python/04`).

**How it showed.** On `to_dataset()`, `x > 1` missed NaN, `x IN (0, 7)` missed -0.0, and `x <= 'nan'` kept nulls. `ORDER BY x NULLS FIRST LIMIT 5` gave only the nulls. Polars' `scan_pyarrow_dataset` missed NaN too, and kept nulls under a negated `is_in`.

**Cause.** Both spell a filter as an expression of pyarrow that means something else, and do not test the rows again.

**Fix.** The dataset [applies a filter as its caller means it](../filters-of-other-libraries.md), and refuses one whose meaning is lost.

**Test.** `FiltersTest` in `test_filters.py`.

**Cost.** A few more passes over a tested float column. Two kinds of filter are refused if they meet a null.
