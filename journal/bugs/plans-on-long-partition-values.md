# A few plans on long partition values ended the coordinator

Fixed. Shown by `verification/finds/core/24`. Breaks B1 and L1.

**Found by** an independent model tester.

**How it showed.** 16 plans at once, on 40,000 files with partition values of 1,000 bytes, overflowed the heap at 256 MiB.

**Cause.** Each plan decoded a block's value for every row, and copied it twice more: megabytes that nothing reserved.

**Fix.** Plans read textual partition values 128 rows at a time. Idle buffers for bounds are trimmed like the others.

**Test.** `LongPartitionValuesTest`.

**Cost.** Up to 32 reads of such a block in place of one, until the column has an index. Not timed. An index build still decodes whole blocks.
