# Workers miss the merges of a closed table

Open, but narrower. Listed as known bug 32. No promise is broken, since the manual states it.

**Found by** the author of the limit on open tables, who documented it.

**How it showed.** A crowded coordinator closed a table a minute after the last request for it, although a merge was open. Its workers then got no task, and the merge's idle hour was not counted.

**Cause.** Leases and expiry go through the open tables only.

**Fix.** A table with an open merge is not closed, as long as such tables take at most half of the room for tables.

**Still open.** A coordinator that had closed the table before the merge was opened elsewhere, or has restarted, does not know of the merge until a request or the table's turn opens it. To ask every closed table's log for each lease would cost as much as keeping them open.

**Test.** `MergeLeasesTest.aTableWithAnOpenMergeIsNotClosedForOthers`. `aMergeIsFoundThroughACoordinatorThatHadClosedItsTable` is expected to fail.

**Cost.** Other tables have less room while merges are open.
