# Under `serializable`, a Spark `MERGE` of collected values undid another's write

Fixed.

**Found by** a model tester.

**How it showed.** After the program had collected rows:

1. A `MERGE` that updates and inserts, with `t.id NOT IN (…)` in its condition, overwrote a row that another had appended. 0.5.0 and the default isolation refused it. No release has this one.
2. An upsert of a literal, or a `MERGE` that only inserts, brought back a row that another had deleted.

**Cause.** [The rule for typed statements](../spark-overwrite-rule.md#the-same-rule-for-typed-statements) ran in place of the check of `NOT IN` lists, and let any merge that updates and inserts pass appends. It also looked only at the files that a statement rewrites, and none of those holds a deleted row.

**Fix.** The check of lists runs at both levels, and only a merge by equal columns passes appends. A merge that inserts conflicts with others' updates and deletes since the read, in the files that its condition allows.

**Test.** `CollectedValuesTest.aMergeThatIsNoPlainUpsertChangesNoAppendedRow` and `aMergeBringsBackNoDeletedRowUntilTheProgramHasReadAgain`.

**Cost.** The source's keys do not narrow that check. So under `serializable`, after a collect and another's update or delete of any row, a merge that inserts must read again or state a `readVersion`.
