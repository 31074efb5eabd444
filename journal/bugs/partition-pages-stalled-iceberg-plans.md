# Iceberg plans of files with a floating-point partition column took minutes, or stayed `busy`

Fixed. Caused by the fix for [stored-partition-column-contradicts](stored-partition-column-contradicts.md). Breaks E9, L8.

**Found by** the independent test of that fix.

**How it showed.** At 256 MiB, PyIceberg waited 50 s for a plan of 800 sound files of 700,000 rows from Polars, and other tables' plans slowed down. With pages of 5.6 MiB it got `busy` each time.

**Cause.** Each value was copied and compared by itself. Sixteen readers competed for the plans' memory, which is given in no order, so one of them starved.

**Fix.** A page, or a bit-packed run, whose bytes repeat is confirmed by one comparison. A plan's readers take turns, in order, at half of that memory.

**Test.** `test_a_stray_partition_value_is_found_anywhere_in_a_long_page` and `test_the_readers_of_one_plan_take_turns_at_large_pages`.

**Cost.** The two plans took 3.8 s and 2.2 s in one run each, against about 1 s when no pages were read. The pages are still read and decompressed once for each file, even if the scan does not use the column. Several such plans at once still compete for memory.
