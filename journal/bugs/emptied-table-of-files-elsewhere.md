# An emptied table whose files lie elsewhere cannot be restored after a takeover

Open, in versioned buckets. Breaks C10. A cost of [the guard against vacuumed files](restore-after-a-set-back-revived-vacuumed-files.md).

**Found by** the independent test of that guard.

**How it showed.** A table's entries name no files in its folder. One commit removes them all, and the sequencer changes. `restore` of the version before gets `version_expired`, though no vacuum ran.

**Cause.** The guard tells such a table by its live entries having no files, and there are none. It then goes by the term, since a set-back ends one, but so does any takeover.

**Why no fix is possible with the guard in place.** The store equals that of an ordinary table that was emptied, vacuumed and set back: the same log, and no files. That one must be refused.
`RestoreOfLostFilesTest` has both, and they differ only in the file's name. Telling them apart needs the user's word, as an option or in the table's definition.

**Way round.** Commit one of the version's entries again, and then restore.

**Test.** `RestoreOfLostFilesTest.theRemovalOfEverythingCanBeUndoneAfterATakeover` is expected to fail. `orElseOnceOneOfItsEntriesIsCommittedAgain` shows the way round.
