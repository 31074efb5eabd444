# Every Parquet `append` listed all files of a table with a renamed column

Fixed. Caused by the fix for [append-of-own-file-misplaces-columns](append-of-own-file-misplaces-columns.md). Threatens B14.

**Found by** the independent test of that fix.

**How it showed.** On a table that turned column mapping on late, a one-row append fetched 41 MB at 500,000 files, and 246 MB at 3 million.

**Cause.** Any input with a renamed column's shown name and one physical name was taken for a possible copy of a live file, and sought among them all. An unrenamed column's name is both shown and physical.

**Fix.** A copy is sought in every folder only if the input's names are all physical, or the table has dropped a column. That plan is [pruned by the input's first row](copy-brings-back-a-dropped-column.md). Other input is looked up by its name in the top folder.

**Test.** `inputWithTheShownNamesIsNotComparedWithEveryFile`, `norIsInputWithFieldIds` and `aCopyDoesNotBringBackAColumnThatWasDroppedAndAddedAgain` in `OwnFilesTest`.

**Cost.** One plan for each such input, which is small where the files have statistics that tell them apart.
