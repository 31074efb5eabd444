# False footer bounds of wide decimals hid rows from other engines

Fixed. Listed as formats/10. Breaks E11, D8.

**Found by** the independent test of other formats.

**How it showed.** PyIceberg and delta-rs found none of 1,000 negative balances in a file from Polars.

**Cause.** The check listed the one writer that was known to be wrong.

**Fix.** It lists the writers that are known to be right. Decimals that any other stores as bytes refuse a filter in the
catalog. The export [reads them](pyiceberg-unbounded-int96.md).

**Test.** `test_a_filter_on_wide_decimals_is_served_only_from_writers_that_order_them`.

**Cost.** Sound files from unlisted writers are refused a filter too.
