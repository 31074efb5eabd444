# A copy that landed without its slot stopped a sound table

Fixed in part.

**Found by** a review of the [slots' copies](../slot-copies.md).

**How it showed.** On S3 a sequencer died between a slot's two PUTs. Its commit added an entry without a file, as it was allowed to. Every later request got `corrupt`.

**Cause.** A slot is not put back if its files are gone, since that is how a restore by hand shows. But the repair asked for more than the commit had: a placeholder's file, any in a table of stand-ins, and those of a restore.

**Fix.** It takes the commit's own sample of the table, and passes over placeholders and restores.

**What is left.** The log does not say whether a commit's files were looked for. So the repair still asks too much if the table got its first files, or `requireFiles=true`, while the commit was under way, or if its writer vouched falsely.
The log names the absent file, and storing any file there lets the table go on. The full fix is to record the look in the commit.

**Test.** `SlotCopiesTest.aCopyThatLandedAloneNeedsNoFileThatItsCommitDidNot` and `norDoesThatOfARestore`. What is left: `norThatOfACommitWhichMetAnEmptyTable`.
