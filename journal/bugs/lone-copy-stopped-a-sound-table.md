# A copy that landed without its slot stopped a sound table

**Found by** a review of the [slots' copies](../slot-copies.md).

**How it showed.** On S3 a sequencer died between a slot's two PUTs. Its commit added an entry without a file, as it was allowed to. Every later request got `corrupt`.

**Cause.** A slot is not put back if its files are gone, since that is how a restore by hand shows. But the repair asked for more than the commit had: a placeholder's file, any in a table of stand-ins, and those of a restore.

**First fix.** The repair took the commit's own sample of the table, and passed over placeholders and restores. It still asked too much if the table got its first files, or `requireFiles=true`, while the commit was under way.

**Fix.** A commit of format 5 records which of its files were found, and the repair asks for no others. A writer's own word that it saw them counts as a look.

**Test.** `SlotCopiesTest.aCopyThatLandedAloneNeedsNoFileThatItsCommitDidNot`, `norDoesThatOfARestore` and `norThatOfACommitWhichMetAnEmptyTable`.
