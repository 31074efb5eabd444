# Polars gave an export's null partition for filters that exclude it

Fixed. Broke D8.

**Found by** the model test, `verification/model`, with its first seed.

**How it showed.** On an export, Polars' `part != 'plain'`, `part <= 'a'` and a negated list also gave the rows whose `part` is null.

**Cause.** Polars 1.44 keeps a null partition for those tests, and does not test its rows again. It does the same on tables that delta-rs wrote, for text, numbers, dates and booleans.

**Fix.** No log can mend that: the files lack the column, so it must be a partition column. An export with a null partition therefore [uses column mapping](../export-caveats.md), which Polars refuses.

**Test.** `MisleadingFilesTest.polarsIsKeptFromANullPartitionWhichItsFiltersLetThrough`.

**Cost.** Polars and delta-rs's Arrow reader cannot open such an export, even without a filter. Spark, Kernel and delta-rs's `QueryBuilder` can. delta-rs cannot write to it either.
