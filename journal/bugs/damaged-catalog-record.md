# `verify` missed a damaged catalog record, and its remedy failed

Fixed. Broke the promises of `verify` and of `recover --replace`.

**Found by** an independent tester of the operator's tools.

**How it showed.** With both copies damaged, `verify` passed, the table was `corrupt` after a restart, and neither `recover` nor `drop` worked.

**Cause.** Nothing checked or mended a damaged copy, and every change of a name began by reading its record.

**Fix.** `verify` reports it. A new sequencer and `checkpoint --full` store another copy. If all are damaged, `drop` and `recover` work the record out from the logs, so that the old one is sealed as usual. If earlier records are lost too, they ask every log that has had the name, and the other names' records for a rename.

**Test.** `DamagedCatalogTest`.

**Cost.** None.
