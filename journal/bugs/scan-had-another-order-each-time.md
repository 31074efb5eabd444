# A scan's rows came in another order each time

Fixed.

**Found by** a model tester (`python/14`).

**How it showed.** On S3, a Polars query that numbered a frame's rows and joined them back paired most of 600 rows wrongly.

**Cause.** Polars reads a source once for each use. Files were handed on as they arrived, and a plan has no order either.

**Fix.** Files are still fetched side by side, but are handed on by path. A plan of over 1 MiB is read by its splits, which are ranges of paths, so its first part is no longer used.

**Test.** `test_every_reading_of_a_version_has_one_order`, on MinIO, and `test_a_long_plan_is_fetched_in_parts_and_has_each_file_once`.

**Cost.** A late file holds back those after it, until its second request is answered. The first rows of a long plan wait for its splits and for one of them: 1.4 to 2.0 s for 300,000 files, against 0.5 to 0.8 s, on a busy machine.
