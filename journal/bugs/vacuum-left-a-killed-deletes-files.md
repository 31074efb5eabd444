# Vacuum never deleted what a killed `delete` left

Fixed. Shown by `verification/finds/operator/12`. Breaks W14 and W16.

**Found by** an independent model tester.

**How it showed.** Two days after a `delete` was killed, vacuum left its new files. Only another row command would have removed them.

**Cause.** Tasks listed their files only for the next command's sweep.

**Fix.** They also write the note that vacuum reads, and the sweep withdraws it.

**Test.** `MergeLeftoversTest.vacuumDeletesWhatAKilledCommandLeftIfNoOtherSweeps`.

**Cost.** One more small object for each batch of files. As with any writer, files that wait over a day for their commit may go, and that commit is then refused.
