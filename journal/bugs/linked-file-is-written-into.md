# An imported folder's files could change under the table

Fixed for a file that is replaced. Open for one that is written into. No release has it.

**Found by** an independent test of `import --from-parquet`.

**A file that is replaced.** Plans named the original while it had its size and time, so a reader could meet another file of that size under the name. A plan of such a table now always names the spare, if there is one.
That also spares it a look at each original, or a listing of the source on S3.

**A file that is written into.** A file with a UUID in its name is linked, not copied, and a link shares every write. Readers then get the new rows under the old bounds. No writer that is known opens such a file again.

| Option | |
| --- | --- |
| Copy every file | Doubles a local lake that Spark wrote |
| Refuse a link whose time has changed | A `touch`, or a copy of the store that keeps no times, would make a sound table unreadable |
| Make the file read-only | Changes the source, and does not stop its owner |
| Take a checksum at the import | Reads every byte, where the import reads only footers. See [files without checksums](damaged-files-without-checksums.md) |

**Test** `FolderImportTest.aWriterThatUsesANameAgainChangesNoVersion` reads by a plan from before the replacement. `aWriteIntoAFileWithAUuidInItsNameChangesNoVersion` is expected to fail.
