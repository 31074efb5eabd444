# A stream took restored rows for new ones

Fixed. Breaks E15.

**Found by** the author, and shown by an independent model tester.

**How it showed.** After `TRUNCATE` and a restore with the label `undo`, a stream gave a row again. It passed over an append with the label `restore`.

**Cause.** The connector knew a restore, a merge and its own overwrites by their labels, which are free text.

**Fix.** Streams and the transaction rule go by the kind and effect that the sequencer stores, and an application remembers its own statements.
The log does not say whether a rewrite only deleted rows, which a plain append after a collected read needs to know. `Deletions` tells it from the entries' counts and bounds.

**Test.** `ReadStreamTest.rowsThatComeBackAreNoAppendUnderAnyLabel`, and `KeptListsTest.norAfterAnothersRewriteThatBringsItUnderTheLabelOfADelete`.

**Cost.** A commit that brings a file back stops a stream, like any change. A rewrite that leaves fewer rows within the old bounds passes for a delete [if its label allows](spark-took-an-overwrite-for-a-delete.md),
so a key that it brings counts as appended afterwards, unless the table is `serializable`.
