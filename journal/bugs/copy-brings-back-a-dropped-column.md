# Appending a copy of a table's file can bring back a dropped column's values

Open. Left by the fix for [parquet-append-listed-every-file](parquet-append-listed-every-file.md).

**Found by** the author, by reading.

**How it shows.** A column is dropped in Delta Lake and added again. A file from before column mapping lies in a subfolder, as with `delta.randomizeFilePrefixes`, and has no field ids. A copy of it is appended as ordinary input, so the dropped values fill the new column. Appending the file itself is right. A file that lacks its partition columns is refused for that.

**Cause.** The copy has just the names that ordinary input has. Only a listing of all files finds its original.

**Test.** `norDoesACopyFromASubfolderWithoutFieldIds` in `OwnFilesTest` is expected to fail.

**Tried and failed.** Listing the table for all such input cost each ordinary append 246 MB at 3 million files.
