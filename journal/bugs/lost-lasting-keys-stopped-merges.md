# The loss of old keys stopped every merge

Fixed.

**Found by** the author, by reading.

**How it showed.** In a test, the only copy of a run of lasting keys was lost. The commit of every later merge got `corrupt`.

**Cause.** Each looked there for its own refusal.

**Fix.** A merge passes over the lasting keys from before it was opened.

**Their growth** is no bug that can be fixed: a write that is remembered for good needs its row. The rows lie in stored runs, which are compacted and read through the bounded cache.

**Test.** `OneOutcomeTest.theLossOfKeysThatAreKeptForGoodStopsNoLaterMerge`.

**Cost.** None.
