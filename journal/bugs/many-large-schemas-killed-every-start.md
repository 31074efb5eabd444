# Thirty large schemas killed a small coordinator at every start

Fixed. Listed as stress/15. Breaks L1 and L12.

**Found by** the independent stress test.

**How it showed.** A 256 MiB coordinator on S3 created 30 tables with schemas of 874 KiB. Each later start ended with `OutOfMemoryError`, with no request.

**Cause.** Eight threads read discovered tables in at once, outside the allowance that requests go through, and the cache weighed each creation's
slot at a fraction of its size. Listing the tables and the Iceberg routes passed the allowance too.

**Fix.** All of them take the allowance. The cache [weighs definitions](alters-of-a-large-schema-filled-the-heap.md).

**Test.** `LargeSchemasTest.moreTablesThanFitAreDiscoveredAndListed`.

**Cost.** At 256 MiB, about three tables are read in at once instead of eight.
