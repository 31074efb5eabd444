# A Spark upsert from a checkpoint of its target doubled appended keys

Fixed. Caused by [the fix for deleted appends](spark-checkpoint-merge-deleted-appends.md), and never released. Breaks B3, E2, E3.

**Found by** an independent test of the connector.

**How it showed.** Another process appended a key. A later upsert whose source held a checkpoint, a cache or a stream's join of the target
inserted it again. So did a `MERGE` with both `BY SOURCE` and `INSERT`. A `DELETE` missed appended rows if it had a `NOT IN` over an unrelated list.
The earlier fix also still lost appends if the `NOT IN` lay one subquery down, or if their writer had labelled them `update`.

**Cause.** Spark lists its own copying of untouched rows among the `BY SOURCE` clauses, so every `MERGE` was moved to its source's version,
where `ON` saw no later append. The scan that finds its files was then moved forward again. Any RDD passed for an earlier read of the
target, only the top of a condition was searched, and an append was known by its label.

**Fix.** The copying does not count, so a plain `MERGE` meets the present rows. A moved target stays where it is. `Absence` asks where rows came
from, and also searches subqueries and the source for `NOT`, anti joins and `EXCEPT`. Any commit that removes nothing counts as an append here.

**Test.** In `OneVersionTest`: `anUpsertFromAnOlderSourceMatchesAppendedRows`, `whatWouldDoubleOrDeleteAnAppendedRowIsRefused`,
`anUnrelatedListHidesNoAppendedRow` and `anAppendIsKeptWhateverItsLabel`.

**Cost.** After others' appends, `conflict` for a `MERGE` from an earlier read with both `BY SOURCE` and `INSERT`, and for a source or subquery
that subtracts an earlier read from the table.

**Since then.** The guard and some of these tests were replaced by [the transaction rule](../spark-transactions.md).
