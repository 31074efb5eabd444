# A slow clock at a follower reopened an abandoned merge

Fixed. Listed as log/09. Breaks M3.

**Found by** the independent test of the log.

**How it showed.** The key of an opening expired seconds after it was made, and a repeat opened the merge again.

**Cause.** The receiving coordinator dated the opening by its own clock alone.

**Fix.** The sequencer dates it, as it dates commits.

**Test.** `OneOutcomeTest.aSlowClockDoesNotShortenTheLifeOfAnOpeningsKey`.

**Cost.** None.
