# After a set-back, versions whose files vacuum took are still planned

Fixed for points in time from format 3 on. Broke R5.

**Found by** the independent test of the operator's tools.

**How it showed.** A versioned bucket is set back to before a shortened retention, or to a point with an open merge after which the retention is lengthened. A version whose files are gone is planned, and its reader fails on a missing file instead of getting `version_expired`. `verify --data` did not report it, since it opened only the newest version's files. A [restore](restore-after-a-set-back-revived-vacuumed-files.md) of it is refused.

**Cause.** The log that was set back is the same as one in which vacuum never ran. Only the files' absence tells them apart, and plans do not look at files.

**Fix.** In a versioned bucket the sequencer keeps witnesses, `unvacuumed/<version>`: one from its first takeover, and one for each round of cleanup that follows a commit. Before vacuum deletes files, it deletes the witnesses of the versions
that it gives up. A set-back does not bring those back, so versions before the oldest witness answer `version_expired`. That can include up to ten minutes of versions whose files are all there. It costs one listing beside
the loading of a table, and one in each takeover. If no witness is left, the newest version can lack files too, so loading looks for them, or above 10,000 answers `corrupt` and names `recover`.

**Before that.** `verify --data`, the last step of a restore from a backup, walks the retained commits from the newest back and looks for each file that they removed (`OlderFiles`).
It names the newest version that lacks one, and the retention that makes it expire. The status stays 0, or it would be 1 for a whole retention after a lost file's entry was rightly removed.
It passes over the removals of a first import, which are of files that no version listed. It once passed over a catch-up's too, and so missed a file that Delta then vacuumed (J49, `CommandsTest.verifyNamesAVersionWhoseLostFileAnImportRemoved`). A folder that is out of reach, such as the retired root of an import, is reported in the same way; at first that failed the command.

**Why it takes a witness.** A set-back takes away all that was written after the point, so the only evidence that vacuum can leave is the absence
of an object from before it. There are three kinds:

- The data files. A table whose files lie elsewhere, and which was emptied, has the same log and the same empty folder as one that was emptied, vacuumed and set back
  ([the same pair](emptied-table-of-files-elsewhere.md) limits `restore`). One must be planned and the other refused.
- Slots, roots and runs. The point's newest version may need them, and their absence within the retention must mean `corrupt`, or lost data would pass for expired.
- A witness, written with each removal and deleted by vacuum. That was first thought to need a new format, to say from when on their absence counts. One more object, which is never deleted, says it too.

`verify` does not expire such versions itself: that cannot be undone, and one mistyped entry would end all versions before its removal. The steps that it names do it for good.

**Considered, and not built.** Plans could look for one removed file and answer `version_expired` without it. But the store is then the same as after a mistyped or lost entry was removed,
whose versions must stay readable, and one look misses a vacuum that was cut short. Looking for every planned file costs a request each in every read of an older version.
Letting a longer retention expire the version of an open merge would break merges in tables that were never set back.

**Test.** `CommandsTest.verifyNamesARetainedVersionThatLacksAFile`. `LongerRetentionTest.theStepsThatVerifyNamesExpireSuchVersionsForGood`. `LongerRetentionTest.aMergeThatWasOpenAtThePointRevivesNoVacuumedVersion` and the test after it.

**Cost.** In `verify --data`, a request for each retained commit that removes files, and one to the store for each removed file. Not timed.
