# Workers missed the merges of a closed table

Fixed. Listed as known bug 32. No promise was broken, since the manual stated it.

**Found by** the author of the limit on open tables, who documented it.

**How it showed.** A crowded coordinator closed a table although a merge was open, or had closed it before the merge was opened elsewhere. Its workers then got no task until a request
opened the table, or its turn came, at one table a minute.

**Cause.** Leases go through the open tables only.

**Fix.** A table with an open merge is not closed, as long as such tables take at most half of the room for tables. And while workers ask in vain, `ClosedMerges` goes round the closed
tables on a thread of its own, and opens those that have a merge for workers. An unchanged table costs one listing.

**Test.** `MergeLeasesTest`: `aTableWithAnOpenMergeIsNotClosedForOthers`, `aMergeIsFoundThroughACoordinatorThatHadClosedItsTable` and `thatSearchRunsInTheBackground`.

**Cost.** Other tables have less room while merges are open. A crowded coordinator with idle workers looks at up to ten closed tables a second, for about a tenth of the time at most.
So a merge waits at least a second for each ten closed tables before it in the round, and longer on a distant store.
On an overloaded machine, the last of 151 tables of 2,000 columns got its worker after 44 s, in the first round, which must read each closed table.
