# Loading a much altered table through Iceberg killed a small coordinator

Fixed. Listed as stress/11. Breaks B1, L1 and E9.

**Found by** the independent stress test.

**How it showed.** Two loads of a table with 1,900 columns and 99 alters ended a 256 MiB coordinator with `OutOfMemoryError`.

**Cause.** The reply has one whole schema for each of up to 100 snapshots. It was built as one array of 20 MB, and charged afterwards.
Each schema's width also came from a replay of its own.

**Fix.** The reply is streamed, one schema at a time, and the widths come from one pass over the log.

**Test.** `HeapAccountTest.icebergReadersOfManySchemasHoldOneAtATime`.

**Cost.** A long reply takes a place in the `streams` lane.
