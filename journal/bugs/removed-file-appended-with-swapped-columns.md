# After a drop, a removed file was appended with swapped columns

Fixed. Listed as design/03. Breaks A2 and A3.

**Found by** an independent model review.

**How it showed.** Appending a removed file from the table's folder exchanged two renamed columns, and brought a dropped one back.

**Cause.** A file counted as the table's own only if all its columns were present ones.

**Fix.** `OwnFiles` also counts the dropped columns that the table's history stores, so the file is refused.

**Test.** `ChangedColumnsTest.aRemovedFileWithADroppedColumnIsNotAppendedByTheNamesThatItStores`.

**Cost.** None.
