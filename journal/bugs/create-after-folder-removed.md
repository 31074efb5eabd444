# Commits were lost if a dropped table's folder was removed and the name used again

Fixed. Listed as reads/03. Breaks B3.

**Found by** the independent test of reads.

**How it showed** The new table took commits, and was `corrupt` after a restart: its log began at slot 5.

**Cause** A coordinator kept the dropped table's state, and took the empty folder for the end of its log.

**Fix** A coordinator remembers the term of slot 0, and compares it at every probe of a dropped table, before a takeover, and
otherwise once a second. If it differs, or all slots and roots are gone, the coordinator forgets the table and starts afresh. If
only a part of the log is gone, a create gets `corrupt`.

**Test** `LostObjectsTest.aNameWhoseFolderWasRemovedStartsAfreshEverywhere`.

**Cost** Two more small reads for each probe of a dropped table. A request that is the first to notice gets `busy`.
