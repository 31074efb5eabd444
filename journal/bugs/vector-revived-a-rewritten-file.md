# A vector revived a file that had been rewritten since its read

Fixed. Listed as commits/07 and design/04. Breaks V3.

**Found by** an independent model tester, and a review of the design.

**How it showed.** A commit marked a file that its `where` did not cover, after another had rewritten that file. Both files were then live.

**Cause.** Beside the files of its `where`, a commit was checked only for those that it removes, and a merge for none.

**Fix.** `ReadCheck.cover` counts every file of the read version that a commit or a merge adds again, and in a table with vectors those that a merge removes.
The simulation's model of conflicts has the new rule too.

**Test.** `CommitEffectTest.aVectorNeverRevivesAFileThatItsConditionMissed` and `norDoesThatOfAMerge`.

**Cost.** A merge's commit looks its paths up in any run of the read version that has been compacted since.
