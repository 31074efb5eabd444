# After a set-back, versions whose files vacuum took are still planned

Open. Breaks R5.

**Found by** the independent test of the operator's tools.

**How it showed.** A versioned bucket is set back to before a shortened retention, or to a point with an open merge after which the retention is lengthened. A version whose files are gone is planned, and its reader fails on a missing file instead of getting `version_expired`. `verify --data` does not report it, since it opens only the newest version's files. A [restore](restore-after-a-set-back-revived-vacuumed-files.md) of it is refused.

**Cause.** The log that was set back is the same as one in which vacuum never ran. Only the files' absence tells them apart, and plans do not look at files.

**Considered.** Letting a longer retention expire the version of an open merge would break merges in tables that were never set back. Having `verify --data` fail on the missing files of older versions would keep it failing, for a whole retention, after a lost file's entry was rightly removed. Neither was built.

**Test.** `LongerRetentionTest.aMergeThatWasOpenAtThePointRevivesNoVacuumedVersion`, expected to fail.
