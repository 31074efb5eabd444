# After a set-back, versions whose files vacuum took are still planned

Open, but reported by `verify --data`. Breaks R5.

**Found by** the independent test of the operator's tools.

**How it showed.** A versioned bucket is set back to before a shortened retention, or to a point with an open merge after which the retention is lengthened. A version whose files are gone is planned, and its reader fails on a missing file instead of getting `version_expired`. `verify --data` did not report it, since it opened only the newest version's files. A [restore](restore-after-a-set-back-revived-vacuumed-files.md) of it is refused.

**Cause.** The log that was set back is the same as one in which vacuum never ran. Only the files' absence tells them apart, and plans do not look at files.

**Fix, in part.** `verify --data`, the last step of a restore from a backup, walks the retained commits from the newest back and looks for each file that they removed (`OlderFiles`).
It names the newest version that lacks one, and the retention that makes it expire. The status stays 0, or it would be 1 for a whole retention after a lost file's entry was rightly removed.
It passes over the removals of an import, which include files that no version listed. A folder that is out of reach, such as the retired root of an import, is reported in the same way; at first that failed the command. Until the operator acts, such a version is still planned.

**Considered, and not built.** Plans could look for one removed file and answer `version_expired` without it. But the store is then the same as after a mistyped or lost entry was removed,
whose versions must stay readable, and one look misses a vacuum that was cut short. Looking for every planned file costs a request each in every read of an older version.
Letting a longer retention expire the version of an open merge would break merges in tables that were never set back.

**Test.** `CommandsTest.verifyNamesARetainedVersionThatLacksAFile`. `LongerRetentionTest.aMergeThatWasOpenAtThePointRevivesNoVacuumedVersion` is expected to fail.

**Cost.** In `verify --data`, a request for each retained commit that removes files, and one to the store for each removed file. Not timed.
