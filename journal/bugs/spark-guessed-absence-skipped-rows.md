# A Spark statement that looked rows up in a checkpoint skipped an appended match

Fixed. Caused by [a wider guard](spark-absence-by-an-outer-join.md), and never released. Breaks E2, E3.

**Found by** an independent test of that fix.

**How it showed.** A job checkpointed the table, and another appended a row whose key the checkpoint had. `SET port = coalesce(port, lookup)`, or a
`DELETE` by `array_contains` or by `day >= lookup`, succeeded and left that row as it was.

**Cause.** Whatever might hold without a match counted as absence, and the statement ran on the checkpoint's version.

**Fix.** Only `BY SOURCE` and a negated subquery in the statement's own condition move it to that version, as before the wider guard. Another lookup
counts only if it is sure to reach an unmatched row, and then gets `conflict`.

**Test.** In `AbsenceTest`: `aConditionThatNeedsAMatchFindsAppendedRows`, `aLookupThatFillsInNullsReachesAppendedRows` and
`anUpsertThatReadsBothMatchesAppendedRows`.

**Cost.** A test that Spark cannot fold is not guarded.

**Since then.** `v <> (lookup)` still passed for a negated subquery, which was listed as faults/01. Under [the transaction rule](../spark-transactions.md) no rewrite runs on an
older version. These statements get `conflict`, and do what they say with `readVersion = none`: `MatchingConditionsTest`.
The script of faults/01 took any error for an unsure run. Its replacement accepts a `conflict` only if no row has changed and the message names `readVersion`, and then requires the same rows as before with `none`.
