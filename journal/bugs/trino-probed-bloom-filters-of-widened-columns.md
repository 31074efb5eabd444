# Through manifests, Trino found no rows by a widened column

Fixed. Listed as manifests/04.

**Found by** an independent model tester.

**How it showed.** After `depot` was widened from `integer` to `long`, `depot = 3` gave 0 of 200 rows.

**Cause.** DuckDB wrote Bloom filters into the commands' files. Trino probes one with the hash of 64 bits, though the file hashed 32. Files that conformed when they were committed were never looked at again.

**Fix.** The commands write no Bloom filters. Once a column is widened to 64 bits, every footer is read, and a file with such a filter is served only to Spark and Polars, [if they name themselves](../what-each-engine-reads.md).

**Test.** `IcebergConnectorIT.aWidenedColumnIsFilteredRightlyOrRefused`, and `ManifestsTest.aBloomFilterOfANarrowerNumberIsGivenOnlyToSpark`. The model test now puts filters to the readers of manifests right after each change of a column.

**Cost.** DuckDB skips no row group by a Bloom filter in new files. After a widening, each coordinator reads each footer once an hour, and twice for a narrower file. Neither was timed.
