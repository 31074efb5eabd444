# Splits over long paths killed the coordinator

Fixed. Listed as stress/07. Breaks B1 and B11.

**Found by** the independent stress test.

**How it showed.** One short path before 130,000 of 1,000 bytes made `splits`, or the opening of a merge, run out of
memory.

**Cause.** The sample's memory was reserved by the length of each run's first path.

**Fix.** That length is only a guess now. A longer path is not copied, and the sample is taken again by the longest that
was seen.

**Test.** `SplitTest.rangesFitInMemoryThoughTheFirstPathIsMuchShorterThanTheRest`.

**Cost.** The sample is read twice if the guess was wrong.
