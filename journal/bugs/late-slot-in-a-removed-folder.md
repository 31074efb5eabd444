# A paused sequencer's slot could land in the log of the next table, if the folder was removed

Fixed. Broke B3 and F2.

**Found by** the independent test of the fixes to the log.

**How it showed.** The sequencer was paused amid a slot. The table was dropped, its folder removed by hand, and the name
created again. When the sequencer resumed, the new table became `corrupt`, and the late commit was acknowledged. A follower that had
missed the drop also served the old table for up to a second.

**Cause.** Fences keep a deposed sequencer out, and they went with the folder. Its slot landed far behind the new log's end,
where it looked like proof of a hole. Followers compared the log's first slot only once a second.

**First fix.** Slots, roots and floors name the term of their log's slot 0. One of another log is passed over, and such a slot counts as a fence
once the log reaches it. The writer [looks behind its slot](holes-that-are-seen-late.md) and answers `outcome_unknown`. Every
probe reads slot 0.

**Cost.** 17 bytes in each such object. They follow the CBOR body, where release 0.2.0 does not look, so the format stays 2 and a rollback
works. One more read for each new floor, and for each probe. A stray slot costs one takeover, after which takeovers in a
directory write eight fences too. Stray roots are never deleted.

**Tried and failed.** Deleting a stray slot: a second, late delete would take the true one. Putting the log's mark into the terms: after a
rollback, the old release's commits would have passed for strays.

**What that left.** A stray object that lands before the name is created again makes the create `corrupt`, until the folder is removed once more.
That has no safe fix. The object is the same as the rest of a lost or half-copied log, which a create must not bury, and if its writer deleted
it, a delete that was held up would make a hole in a log that had counted it as a fence.

**Fix.** Since format 3 the next table has a folder of its own ([the catalog](../catalog.md)), which no late slot can reach.

**Test.** `RemovedFolderTest`.
