# `backup --check` advised giving up a backup that recovered

Fixed.

**Found by** an independent model tester, once. It was reproduced by deleting each object of an earlier backup, and by flipping a bit at six places in each.
In each of three tables one flip, in a run, brought the advice although the backup recovered. Whether the tester met this cause is not known.

**Cause.** The check tests every checksum of a run, and a recovery reads only the parts that it needs.

**Fix.** If a damaged run cannot be replaced, the check reads the entries as a recovery does, into its spill, and then the index and the copies. It gives the backup up only if that fails, and otherwise warns.

**Test.** `CheckAdviceTest`, which holds the advice to a real recovery in both directions.
