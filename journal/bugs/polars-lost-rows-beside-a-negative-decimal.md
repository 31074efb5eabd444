# Through manifests, Polars skipped every file with a negative decimal

Fixed. Listed as manifests/06.

**Found by** an independent model tester.

**How it showed.** `amount < 20` gave no row of a file with -12.50, 3.00 and 40.00.

**Cause.** Polars pads a bound to 16 bytes with zeros, so a negative one in fewer bytes becomes positive.

**Fix.** PyIceberg's loads, which Polars uses, get decimal bounds in 16 bytes. Pruning is kept. Polars also lost a `float` partition of NaN, so such a table is shown to it without partitions, and is pruned by bounds.
The tester saw it lose rows after a struct's fields had traded names, since it prunes by the footer's names. Such a table is refused to it and to PyIceberg.

**Test.** `test_negative_decimals_hide_no_row_from_polars` and `test_polars_finds_a_partition_of_nan`. The model test has Polars' own reader on manifests.

**Cost.** Up to 15 bytes for each such bound, before compression. With a `float` partition, PyIceberg reads every manifest.
