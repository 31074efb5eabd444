# An add with `"dataChange":false` passed a serializable commit

Fixed. Listed as leads-rows/10. Breaks M7.

**Found by** the independent test of the row commands.

**How it showed.** A commit that only added a file, and called it no change, did not conflict.

**Cause.** The check believed the flag.

**Fix.** A commit that ends no file counts as a change of data.

**Test.** `CommitRulesTest.aCommitThatEndsNoFileChangesDataWhateverItSays`.

**Cost.** None.

The simulation and the outside check had copied the old rule. They now have the promise's, in both directions.
