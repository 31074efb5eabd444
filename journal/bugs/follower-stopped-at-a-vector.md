# `changes --rows --follow` stopped at the first deletion vector

Fixed. Listed as changes/04. Breaks G1 and G4.

**Found by** an independent model tester.

**How it showed.** It exited with 2 after a `delete`, and asked to be upgraded.

**Cause.** It waited for versions on a handle that did not say that it applies vectors.

**Fix.** That handle says so.

**Test.** `ChangedRowsTest.aFollowerGoesOnAtADeletionVector`.

**Cost.** None.
