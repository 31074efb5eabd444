# A commit that only took rows away could pass for harmless

Fixed. Not listed.

**Found by** an independent review of the design.

**How it showed.** By reading. A commit of only removes with `dataChange: false` deleted rows in the feed, but raised no conflict, and streams passed over it.
A restore that only lengthened vectors was an append to Iceberg.

**Cause.** Each reader worked out for itself what a commit had done.

**Fix.** One that ends rows and adds no file changes data, for the conflict check and in the history alike. `CommitInfo.endsRows` goes by the stored [effect](../commit-effects.md).

**Test.** `CommitEffectTest.aRemoveAloneDeletesRowsWhateverItSays` and `aLabelDecidesNothing`.

**Cost.** Removing [empty files](packing-empty-files-stopped-streams.md) that state no `numRecords`, and nothing else, counts as a delete.
