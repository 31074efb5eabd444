# Tombstones took room by the square of the number of vacuums

Fixed.

**Found by** the independent test of [the fix that brought tombstones](new-file-under-a-dead-name.md), which caused it.

**How it showed.** 18 vacuums of 3,000 files left 46 MB. Hourly vacuums at 3 million removals a day would have written about 160 GB a week.

**Cause.** Each vacuum rewrote the week's one tombstone, and the runs that it replaced stay for the retention.

**Fix.** A new tombstone takes in only those that are in its size tier or below, and tiers are twofold (`CompactionPolicy.absorbedBy`). So a path is rewritten at most once for each doubling. The same script left 14 MB after its 25 vacuums.

**Test.** `TombstonesTest.aPathIsRewrittenOnceForEachDoublingAndCommitsSearchFewRuns`.

**Cost.** A commit searches one run for each tier in use. By calculation, equal hourly vacuums leave at most seven a week, and write each path about five times.
