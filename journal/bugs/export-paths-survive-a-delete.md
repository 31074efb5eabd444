# delta-rs could not remove exported files with punctuation in their paths

Fixed. Listed as formats/13. Breaks D7.

**Found by** the independent test of other formats.

**How it showed.** After an export, a delete in delta-rs kept the deleted row and doubled the others, in a folder such
as `carrier=P&O`.

**Cause.** delta-rs spells a path anew in its remove, and matches that with the add as text. The export escaped other
characters than it does.

**Fix.** Paths are spelled as delta-rs 1.5 spells them; every printable ASCII character was tried. It leaves a space and
a colon bare, which a relative URI does not always allow. With such a path the log asks writers for `domainMetadata`,
which changes nothing and which delta-rs lacks, so it reads the table and refuses to write.

**Test.** `MisleadingFilesTest.deltaRsDeletesARowOrRefusesToWrite`.

**Cost.** delta-rs cannot take such a table over until those files are rewritten. The bar holds only while delta-rs
lacks that feature.
