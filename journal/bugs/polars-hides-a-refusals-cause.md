# Polars shows a refused file as missing, without the cause or the remedy

Open.

**Found by** a model tester of [the list of what each engine reads](../what-each-engine-reads.md).

**How it shows.** After a column is added, Polars without the header `Ledgerline-Engine: polars` fails with "No such file or directory". It read that table rightly under 0.5.0.
The same tester saw PyIceberg's `inspect.partitions()` lose `float` partitions.

**Cause.** The reason stands in the middle of the made-up path, and Polars prints only a path's end unless `POLARS_VERBOSE=1` is set. The model test looks the whole path up, and so does not show this.

**Next.** End the path with a short reason.

**Test.** None yet.
