# Losing both copies of a tombstone made every add `corrupt`

Fixed.

**Found by** the independent test of [the fix that brought tombstones](new-file-under-a-dead-name.md), which caused it.

**How it showed.** Every commit that added a file failed, also after a drop and create.

**Cause.** A tombstone was treated like a claim, which no add can do without.

**Fix.** A tombstone only says which files to look for. If no copy can mend one, a commit looks for all of its files. Vacuum leaves it out of merges and drops it after the next week's end, and cleanup does not wait for it. A copy that turns out to be damaged too is deleted.

**Test.** `TombstonesTest.withoutEitherCopyCommitsAndUpkeepGoOnAndDeletedFilesStayRefused`.

**Cost.** Until the first vacuum after the next week's end, each added file costs a request, an add without a file is a `conflict`, and `verify` names the damage. Dropping the tombstone sooner would let a deleted file be committed.
