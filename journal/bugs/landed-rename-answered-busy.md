# A rename that took effect answered `busy`

Fixed. Listed as cluster/06. Breaks C4.

**Found by** an independent model tester.

**How it showed.** The store failed during a rename's last requests. The reply was `busy`, and the table had its new name.

**Cause.** The new name's record is published after the commit point, and that step's failure was passed on as it was.

**Fix.** A failure after the commit point is `outcome_unknown`: for a rename, for the reading back of a restore, and for that of a merge's opening.

**Test.** `RenameTest.aRenameThatTookEffectNeverSaysThatNothingWasWritten`, which fails the store from each step on.

**Cost.** None.
