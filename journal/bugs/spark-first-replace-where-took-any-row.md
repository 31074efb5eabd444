# A `replaceWhere` that created its table took rows outside its condition

Fixed.

**Found by** a model tester.

**How it showed.** The first run of a job that reloads day 1 committed a row of day 2, and every later run was refused.

**Cause.** The write became `CREATE TABLE AS`, and lost its condition unread.

**Fix.** The condition goes along, and the new table's first write is an ordinary overwrite with it. If that fails, the table is dropped.

**Test.** `FailSafeOverwriteTest.aConditionHoldsForTheRowsThatCreateTheTable`.

**Cost.** That commit shows as an overwrite in the history.
