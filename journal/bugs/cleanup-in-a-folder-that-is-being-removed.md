# Cleanup can reach the next table if a dropped table's folder is removed

Partly fixed. Not listed before. Breaks B3.

**Found by** the author, while fixing [a checkpoint that outlived a drop](checkpoint-that-outlives-a-drop.md). The deletes were found by reading.

**How it showed.** The folder was removed, and the name created again, just as cleanup wrote the dropped table's root. The new
table could not be read afterwards. A sweep that was under way went on to delete the new table's slots and runs.

**Cause.** Cleanup checked that the log was still there, and then wrote or deleted. A removal by hand could come in between.

**Fix.** A root or floor [names its log](late-slot-in-a-removed-folder.md), and the next log passes it over. A sweep reads slot 0 before each batch of deletes.

**Test.** `DropEndsUpkeepTest.cleanupDoesNoHarmToTheTableThatFollowsARemovedFolder`, and `RemovedFolderTest`, whose
`norDoesADeleteThatWasHeldUp` is expected to fail.

**Cost.** One read for each batch of deletes.

**What is left.** A batch that is held up after that check, for as long as it takes to remove the folder, create the name and commit,
deletes the new log's slots of the same numbers. A delete carries no condition, so only names that differ from log to log would stop it. That
is a new stored format, and was not built.
