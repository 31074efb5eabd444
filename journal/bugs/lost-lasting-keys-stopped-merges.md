# The loss of old keys stopped every merge

Fixed.

**Found by** the author, by reading.

**How it showed.** In a test, the only copy of a run of lasting keys was lost. The commit of every later merge got `corrupt`.

**Cause.** Each looked there for its own refusal.

**Fix.** A merge passes over the lasting keys from before it was opened.

**Their growth** is no bug that can be fixed: a write that is remembered for good needs its row. The rows lie in stored runs, which are compacted and read through the bounded cache.

**`verify` passed such a table** once the lost run had expired, since the row that stands for it is sound. It now reports that row (`OneOutcomeTest.orElseNoCopyThatTheyMayHaveKnownIsLetIn`), and does so for good, as the refusals last for good.

**Test.** `OneOutcomeTest.theLossOfKeysThatAreKeptForGoodStopsNoLaterMerge`.

**Cost.** None.
