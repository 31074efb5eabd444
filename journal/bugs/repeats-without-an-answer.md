# A landed write's repeat did not get its version

Fixed. Shown by `verification/finds/core/23`, and once listed as a lead. Breaks C3.

**Found by** independent model testers.

**How it showed.** Beside an old damaged slot, each repeat of a restore got `outcome_unknown`. On a directory that took no writes, the repeat of any landed commit got `busy`.

**Cause.** The restore's reply read the restored version, only to list the columns that it lacked. And only a sequencer looked keys up, which takes a write to become.

**Fix.** The list of columns is left out beside damage, as it is once the version has expired. If the store refuses a keyed commit, restore or alteration, its key is looked up in the newest state. A committed merge is answered without a sequencer.

**Test.** `RepeatedRestoreTest` and `OneOutcomeTest.aRepeatIsAnsweredThoughTheStoreTakesNoWrites`.

**Cost.** None. A repeat so large that its runs must be stored, or one of a refused write, still gets `busy` there.
