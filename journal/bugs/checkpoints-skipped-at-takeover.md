# Checkpoints that were under way at a takeover were skipped for good

Fixed. Listed as record/09. Breaks B14.

**Found by** the author, by reading, and shown by the independent test of the record of requests.

**How it showed** After a kill with roots in flight, the table had roots at versions 100, 509 and 600. Reads were right, but
replayed up to 400 commits.

**Cause** A checkpoint's runs enter the log before its root is written. A successor cannot fold those tails again, and wrote one
root at the newest version instead.

**Fix** It still does that first, so that commits need not wait. It then writes each root that it passed over, in the background,
as the state after that slot with its tail inline (`SkippedRoots`).

**Test** `MissedCheckpointsTest.aSuccessorWritesTheRootsThatWereUnderWay`.

**Cost** Such a root is larger than others, by its tail. No format change.

**What is left** See [roots that a successor owed](roots-owed-by-a-successor.md).
