# A split stopped resuming after eight breaks

Fixed. Listed as a lead. Breaks J4.

**Found by** the independent test of the clients.

**How it showed.** The ninth break failed a split with `busy`, although each reply had got further.

**Cause.** Breaks were counted over the plan's whole life.

**Fix.** Only breaks with no new file between them count.

**Test.** `DoubtTest.aSplitResumesForAsLongAsItGetsFurther`.

**Cost.** None.
