# An emptied table whose files lie elsewhere could not be restored after a takeover

Fixed. Broke C10, in versioned buckets. It was a cost of [the guard against vacuumed files](restore-after-a-set-back-revived-vacuumed-files.md).

**Found by** the independent test of that guard, by a model.

**How it showed.** A table's entries name no files in its folder. One commit removes them all, and the sequencer changes. `restore` of the version before got `version_expired`, though no vacuum ran.

**Cause.** The guard told such a table by its live entries having no files, and there were none. It then went by the term, since a set-back ends one, but so does any takeover.
The store equals that of an ordinary table that was emptied, vacuumed and set back, which must be refused. Only the user's word tells them apart.

**Fix.** [`requireFiles`](../required-files.md) is that word. The guard's own sample and its rule about terms are gone. It now also binds a table whose live files were all lost.

**Test.** `RestoreOfLostFilesTest.anEmptiedTableThatKeepsItsFilesElsewhereIsRestoredAfterATakeover` and `norIfVacuumTookEveryLiveFileToo`.
