# `WITH RECURSIVE` failed on a join by a key column

Fixed.

**Found by** a model tester.

**How it showed.** `INTERNAL_ERROR`, with an unresolved `dynamicpruning` filter.

**Cause.** Spark analyzes a recursion's parts again for each round, after its optimizer has put runtime filters there for our scans of keys. The added comparison was blamed first, but a step with a filter of its own gets them too.

**Fix.** `Recursions` takes those filters out of a recursion, and out of the `WITH` queries beside it.

**Test.** The three recursive queries of `JoinKeysTest`.

**Cost.** A `WITH` query of such a statement may read more files.
