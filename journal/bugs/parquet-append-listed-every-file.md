# Every Parquet `append` listed all files of a table with a renamed column

Fixed for ordinary input. Caused by the fix for [append-of-own-file-misplaces-columns](append-of-own-file-misplaces-columns.md). Threatens B14.

**Found by** the independent test of that fix.

**How it showed.** On a table that turned column mapping on late, a one-row append fetched 41 MB at 500,000 files, and 246 MB at 3 million.

**Cause.** Any input with a renamed column's shown name and one physical name was taken for a possible copy of a live file, and sought among them all. An unrenamed column's name is both shown and physical.

**Fix.** The table is listed only for input whose names are all physical, or which has Parquet field ids, as Delta's protocol requires under column mapping. Other input can be a copy only of an earlier file with a dropped column, and is looked up by its name in the top folder.

**Test.** `inputWithTheShownNamesIsNotComparedWithEveryFile` and `aCopyDoesNotBringBackAColumnThatWasDroppedAndAddedAgain` in `OwnFilesTest`.
`norIsInputWithFieldIds` is expected to fail.

**Cost.** One small plan for each such input. The listing remains for input with field ids, and where columns have swapped names. [One rare kind of copy](copy-brings-back-a-dropped-column.md) is no longer recognized.
