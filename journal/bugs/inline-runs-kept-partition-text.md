# Small commits with long partition values killed the coordinator

Fixed. Listed as stress/03. Breaks B1.

**Found by** the independent stress test.

**How it showed.** Hundreds of such commits, or one feed over them, ended in `OutOfMemoryError`.

**Cause.** An inline run kept its decoded partition values, which can be a hundred times the stored bytes by which it is
counted.

**Fix.** An inline run keeps no more decoded sections than its stored size, or 2 KiB, as it already did for bounds.

**Test.** `InlineMemoryTest`.

**Cost.** Such values are decoded again for each plan, until a checkpoint has folded their commit.
