# Renewing a lease could deny a merge that was open

Fixed. Listed among the leads of the known bugs.

**Found by** the independent review, by reading. The author of the fix showed it in a test.

**How it showed.** One coordinator listed a merge, and a renewal of its task was then `not_found`.

**Cause.** The merge's slot was in the store, but the sequencer still waited for the store's answer, and judged by the state in its memory.

**Fix.** The sequencer looks at the end of the log before it denies a merge, as it already did for a merge's commit.

**Test.** `MergeLeasesTest.aMergeThatIsListedCanBeRenewedBeforeItsOpeningIsAnswered`.

**Cost.** One look at the log for each renewal of a compaction's lease, or of a merge that has ended.
