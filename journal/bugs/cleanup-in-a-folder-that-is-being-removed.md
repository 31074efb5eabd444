# Cleanup can write into a dropped table's folder while it is being removed

Open. Not listed before. Breaks B3.

**Found by** the author, while fixing [a checkpoint that outlived a drop](checkpoint-that-outlives-a-drop.md).

**How it showed.** The folder was removed, and the name created again, just as cleanup wrote the dropped table's root. The new
table could not be read afterwards.

**Cause.** Cleanup checks that the log is still there, and then writes. It does so once for the root, 10 s or more after the drop,
and again when the drop's hold ends. A removal by hand can come between the check and the write.

**Test.** `DropEndsUpkeepTest.cleanupDoesNoHarmToTheTableThatFollowsARemovedFolder`, expected to fail.

**What is left.** As with [a late slot](late-slot-in-a-removed-folder.md), a stray object does not say which log it belongs to.
