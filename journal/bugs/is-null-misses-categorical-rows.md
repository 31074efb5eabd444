# PyIceberg's `IS NULL` lost the rows of a categorical column

Fixed. Breaks E9 and E11.

**Found by** the independent test of the fix for [false null counts](false-null-counts-from-polars.md).

**How it showed.** In a registered file from pandas or Polars, a categorical column was null throughout one row group. `IS NULL` in PyIceberg, or in Polars through it, left those rows out.

**Cause.** The footer is true. pyarrow 25 skips a row group of only nulls under `is_null` if the footer's `ARROW:schema` makes the column a dictionary. Other filters are right, and so are delta-rs and Polars on an export.

**Fix.** Where a leaf of texts or bytes has such a row group, the catalog looks it up in `ARROW:schema`. It refuses PyIceberg a filter that asks for that leaf's nulls, and serves every other scan.

**Test.** `test_only_is_null_is_refused_for_a_categorical_row_group_of_nulls`.

**Cost.** Polars' own reader plans through PyIceberg, so it is refused too. Under an `ARROW:schema` of 1 MiB or more, every such leaf counts as categorical. `verify --data` gives no notice of these files.

**Tried and failed.** Nothing else was tried: PyIceberg applies its own filter to the file, so a plan cannot make it read that row group.
