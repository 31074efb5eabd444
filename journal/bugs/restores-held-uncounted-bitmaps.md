# Restores held bitmaps that nothing counted

Fixed. Not listed. Breaks B1 and L1.

**Found by** the author, by reading. No coordinator was seen to die of it.

**How it showed.** A restore keeps about six bitmaps of up to a bit for each row of the table: 45 MB at 60M files. Only the `heavy` lane's
places bounded how many did so at once. A leg of `verify` likewise held 4 MiB of tail in any heap.

**Cause.** `Undo` reserved its buffers, but not its selections.

**Fix.** Restores share an allowance by the size of their tables, and the cache lends what their bitmaps really take. A leg of `verify` is at most a sixteenth of the budget.

**Test.** `RestoreTest.aRestoreCountsItsBitmapsUntilItEnds`.

**Cost.** Restores of very large tables take turns, and get `busy` after waiting 10 s. One that needs more than the allowance runs alone and
is not refused, so undoing tens of millions of scattered files in 256 MiB has no bound that was shown to hold.
