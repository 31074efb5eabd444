# After `USE`, a stated `readVersion` guarded another table

Fixed.

**Found by** a model tester.

**How it showed.** After `USE ledger.ops`, `SET spark.ledgerline.readVersion.stock` applied to the default namespace's `stock`. A merge into `ops.stock` deleted a later append.

**Cause.** The name was read as a full one, whatever the session's namespace.

**Fix.** It is read as in a statement, and as a full name only if that gives no table. The setting may be older than the last `USE`, so a write is refused if the name means another table now but could have meant its target, or names a view of it. So are two settings that differ for one table.

**Test.** `TeamsTest.aStatedVersionNamesItsTableAsAStatementDoes` and `aSettingThatMayBeMeantForTheTargetIsNeverPassedOver`. `ledger.default.t` is now a name, and left `IsolationTest`'s list of misspellings.

**Cost.** A job that writes two tables of one short name must spell the setting with catalog and namespace.
