# False decimal bounds confirmed a stored partition column

Fixed. Left by the fix for [stored-partition-column-contradicts](stored-partition-column-contradicts.md). Breaks E11.

**Found by** the independent test of that fix.

**How it showed.** Polars wrote a `decimal(30,2)` partition column of -1.50 with one 1.50, and a footer that says -1.50 to -1.50. Committed as -1.50, it gave PyIceberg both values and `query` one.

**Cause.** The bounds of decimals that are stored as bytes were believed from any writer.

**Fix.** The pages of such a column are read. Where they cannot be, the bounds count only from a writer that is known to get them right.

**Test.** `test_false_decimal_bounds_confirm_no_partition` and `test_true_decimal_bounds_confirm_a_partition_whose_pages_are_not_read`.

**Cost.** One more read for each row group of such a column, from any writer, since a footer names its writer last.
