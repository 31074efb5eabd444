# Appending a copy of a table's file can bring back a dropped column's values

Fixed. Left by the fix for [parquet-append-listed-every-file](parquet-append-listed-every-file.md).

**Found by** the author, by reading.

**How it showed.** A column is dropped in Delta Lake and added again. A file from before column mapping lies in a subfolder, as with `delta.randomizeFilePrefixes`, and has no field ids. A copy of it is appended as ordinary input, so the dropped values fill the new column. Appending the file itself is right. A file that lacks its partition columns is refused for that.

**Cause.** The copy has just the names that ordinary input has, and was sought only in the top folder.

**Fix.** A dropped column leaves a gap in the columns' ids. In such a table the original is sought in every folder, among the files whose statistics and partition values allow the input's first row, and nulls in the columns that it lacks.

**Test.** `norDoesACopyFromASubfolderWithoutFieldIds` and `onlyFilesThatMayHoldTheInputsFirstRowAreComparedWithIt` in `OwnFilesTest`.

**Cost.** One pruned plan for a Parquet append to such a table. It lists every file that has no statistics to rule it out, and all files for over 100 inputs.

**Tried and failed.** Listing the table for all such input cost each ordinary append 246 MB at 3 million files.
