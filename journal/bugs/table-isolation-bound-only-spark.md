# A table's `isolation` bound only Spark

Fixed. Listed as changes/02. Breaks M7.

**Found by** an independent model tester.

**How it showed.** On a serializable table, `update` committed beside an append of a matching row, and left that row unchanged.

**Cause.** Only Spark's connector read the property.

**Fix.** The sequencer applies it, as it is at the commit, to every merge and every commit with a `readVersion`. One that only rearranges rows is right beside any append, and is spared.

**Test.** `OneOutcomeTest.aTablesIsolationBindsEveryWriteThatChangesRows`.

**Cost.** `isolation=default` no longer weakens a serializable table's rule.
