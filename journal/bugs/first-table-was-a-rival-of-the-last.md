# `recover` did not find the last table that was dropped

Fixed. Broke the manual's rule for `--from` a store.

**Found by** an independent tester of the fixes to backups and the catalog.

**How it showed.** A name's second table was dropped. `recover t --from STORE` answered that there are several copies, and named the first table's folder too.

**Cause.** Any log in the name's own folder counted as a copy that had been put there by hand.

**Fix.** One that says it was dropped, replaced or renamed does not count, nor one without commits.

**Test.** `RecoverySourcesTest.theLastTableThatWasDroppedHasNoRivalInTheFirst`.

**Cost.** The first table's log is read.
