# Counting small files outgrew the heap

Fixed. Listed as budgets/01. Breaks B1 and L1.

**Found by** an independent model tester.

**How it showed.** With automatic upkeep, a merge of 1,024 tasks into 500 partitions ended a coordinator of 256 MiB with `OutOfMemoryError`.

**Cause.** Each run's tally held up to 1,023 partitions with their whole texts, of up to 32 KiB. Nothing bounded the sum.

**Fix.** A table's tallies share a sixteenth of the cache, which is divided among its runs before they are counted. A long partition text is
replaced by its digest. Like runs keep the same partitions, so those become due, and the others take their places once they are packed.
The packer also looks again after a compaction, which frees places.

**Test.** `CensusMemoryTest`. In one run each, the merge that showed the bug peaked at 199 MiB, and five merges into 1,000 partitions at 212 MiB.

**Cost.** While places are short, `backlogFiles` is too low, and runs are read again as packing goes on. Stored tallies have a new name, so each
large run of a table with automatic upkeep is counted once more after the upgrade.
