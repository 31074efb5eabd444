# Slots without a version never made a checkpoint due

Fixed. Not listed. Nothing was lost or wrong.

**Found by** the independent test of the core, as a lead; shown by the author.

**How it showed.** After 2,300 refused keyed commits the newest root was 2,300 slots back. Each restart or takeover by a coordinator that had
not followed the table read them all, and nothing bounded their number.

**Cause.** Only versions made a checkpoint due. Refusals, skipped epochs, merges that are opened and abandoned, and upkeep take slots too.

**Fix.** The newest state gets a root once the slots since the last one outnumber its versions by 1,000. A read of an older version in such a
stretch lists the roots, and does not start from the regular one.

**Test.** `IdleSlotsTest`.

**Cost.** One small root for 1,000 such slots. It is of the kind that `checkpoint` writes, so the format is unchanged.
