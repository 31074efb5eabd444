# Vacuum's look at each file's date starved its coordinator

Fixed. Part of 23 among the earlier caveats. Breaks F1.

**Found by** the author, in stack samples of the check on MinIO, seed 70107.

**How it showed** Failovers that took about 2 s early in a run took 6 to 19 s once the first removals had expired, and the
closing vacuum ran for minutes.

**Cause** Since vacuum leaves files that were stored after their removal, it asked for each file's date: one request, or more for
an absent file, as foreground calls from all the threads that it could get. They were about a third of all calls to the store,
and took the connections and the processor time that following the log needs.

**Fix** Dates come from listings where 16 or more dead files lie within a page of one folder. The other files are still asked for
one by one. All of it counts as upkeep, which leaves connections to requests.

**Test** `ListedDatesTest`, in `core` and in `s3`.

**Cost** At most one listing in vain for each folder of a batch.
