# `verify` passed a damaged second copy of a tombstone or claim

Fixed. Not listed before. Breaks O5.

**Found by** the independent test of vacuum's fixes.

**How it showed.** With the `-copy` object zeroed, `verify` exited with 0 and vacuum left it, so a later loss of the first copy took the tombstone. Vacuum also did not put back a lost first copy that no commit read.

**Cause.** `verify` read only the first copies, and vacuum asked only whether the second exists.

**Fix.** `verify` reads the second copies too, and names a damaged one with its remedy: delete it and run vacuum. A copy that is not made yet is no fault. Vacuum compares the two sizes, and renews whichever copy is lost or cut short. It does not read copies of equal size, since that would be every path ever deleted, at each pass.

**Test.** `TombstonesTest.verifyNamesADamagedSecondCopyAndItsRemedyWorks` and `vacuumRenewsEitherCopyThatIsLostOrCutShort`.

**Cost.** `verify` reads tombstones and lasting claims twice. Vacuum asks for one more size for each of their objects.
