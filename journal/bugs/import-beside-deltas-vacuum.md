# An import beside Delta's vacuum lacked files

Fixed.

**Found by** an independent model tester (`verification/finds/operator/61`).

**How it showed.** Delta compacted and vacuumed after the import had read its log. The import exited with 0, and its version had neither original nor spare.

**Cause.** Linking and copying passed over an absent file, and the spares still counted as complete.

**Fix.** [One rule for spares](../one-rule-for-spares.md). If Delta has removed the absent files since, the import starts again. Otherwise it is refused.

**Test.** `SpareCopiesTest.anImportStartsAgainIfDeltasVacuumTakesAFile`, and that script. It used to pass without a fix if its held request timed out, and now exits with 2 then.
