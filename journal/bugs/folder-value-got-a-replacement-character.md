# A folder's value was stored with U+FFFD if its escapes were not UTF-8

Fixed. A wrong value.

**Found by** a model tester, with `fabric=100%acrylic/`.

**Cause.** The decoder replaced bytes that are not UTF-8. Only the import looked for the replacement afterwards.

**Fix.** Escapes are decoded strictly. Such a name is refused where it would give a row a value, and does no harm elsewhere in a path.

**Test.** `FolderColumnsTest.aNameWhoseEscapesAreNotUtf8GivesNoRowAValue`.

**Cost.** None.
