# A recovery that an earlier release had prepared dropped commits

Fixed. Lost an acknowledged commit.

**Found by** an independent tester of the fixes to backups and the catalog.

**How it showed.** Format 3's `recover t --from STORE --replace` failed at its last request. After the upgrade it was repeated, and a commit that came meanwhile was gone.

**Cause.** The repeat went on in the old folder, whose `prepared` does not say that it stands for the served table. So [the guard](recover-dropped-commits-made-while-it-copied.md) was off.

**Fix.** A recovery goes on in no folder that format 3 has prepared.

**Test.** `ReplacedCommitsTest.soItDoesIfAnEarlierReleaseLeftThatCopyUnpublished`.

**Cost.** Such a repeat copies again.
