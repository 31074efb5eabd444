# The Java client's feed gave up although it made progress

Fixed. Listed as writers/12. Breaks J6.

**Found by** an independent model tester.

**How it showed.** A long catch-up ended at its second break, a minute after the first.

**Cause.** Patience counted from the first failure, and each repeat asked again from the first version.

**Fix.** A reply that passed on anything new renews the patience, and the next request begins at the last commit.

**Test.** `PlanTest.aFeedThatGetsFurtherOutlastsAnyNumberOfBreaks`.

**Cost.** None. The lines of that last commit are still fetched again.
