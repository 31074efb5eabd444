# A cut-off sequencer was never replaced if the others had not opened its table

Fixed. Listed as storm/02. Broke F1.

**Found by** a model tester, on real processes.

**How it showed** One of three coordinators was cut off, and kept the store and a busy writer. In a store of over 100 tables, the other two refused every commit to a table that had been quiet, for the whole cut.

**Cause** An heir acted only on a term that it had heard, and in such a store no table is opened ahead of need.

**Fix** [The process is judged](../failover-by-majority.md), by the greetings that all tables share.

**Test** The table `unopened-of-few` in `PartitionsTest`.

**Cost** See the design.
