# A repeat was refused after a change of columns

Fixed. Listed as log/01, record/01, commits/01, commits/05 and J42. Breaks C3.

**Found by** independent model testers, in two releases.

**How it showed.** The same bytes with the same key got `bad_request`, "Nothing was written", while their files were live. It took a column that was added, renamed, dropped or widened
during the first upload, or before that copy's version expired.

**Cause.** The digest is of parsed values. Under other columns the text had another digest, or did not parse.

**Fix.** The receipt also holds a checksum of the text, and [one place](../one-outcome.md) decides. A repeat that cannot be parsed is still read to its end, for its checksum.

**Test.** `OneOutcomeTest.aRepeatIsKnownIfTheColumnsChangedWhileTheFirstCopyWasRead` and `aRepeatIsKnownAfterItsColumnsHaveChangedAndExpired`.

**Cost.** Up to 17 bytes for each key. A keyed commit with a bad line is refused by the sequencer, and so gets `busy` while there is none.

**Tried and failed.** Working the digest out again for each number of columns that the table can have had. That knew only added columns.
