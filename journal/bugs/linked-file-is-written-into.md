# An imported folder's files could change under the table

Fixed.

**Found by** an independent test of `import --from-parquet`, by a model.

**A file that is replaced.** Plans named the original while it had its size and time, so a reader could meet another file of that size under the name. Plans of such a table name the spare, if there is one.

**A file that is written into.** A file with a UUID in its name was linked, and a link shares every write. Readers then got the new rows under the old bounds.

| Option | |
| --- | --- |
| Refuse a link whose time has changed | A `touch`, or a copy of the store that keeps no times, would make a sound table unreadable |
| Make the file read-only | Changes the source, and does not stop its owner |
| Take a checksum at the import | Tells of the loss, and does not prevent it |
| Copy every file | Chosen. It was first rejected for its cost alone, which a model reviewer overturned |

**Fix.** All of a folder's files are copied. Only `--no-copies` still links those with a UUID, whose owner then vouches for them.
Another run of the import puts copies in the place of a stored table's links, even if it is refused for the table's own commits.

**Test.** `FolderImportTest.aWriteIntoAFileWithAUuidInItsNameChangesNoVersion`, `anotherRunPutsCopiesInThePlaceOfLinksEvenIfItIsRefused` and `ImportsPropertyTest`.

**Cost.** The folder's size again, and the time to copy it.
