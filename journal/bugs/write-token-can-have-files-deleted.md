# A `write` token could have any file in a table's folder deleted

Fixed for all but data files. Listed as admin/21 and J36.

**Found by** the author of the roles. An independent model tester showed it.

**How it showed.** A token added the path of the operator's `notes/contract.txt`, and removed it. After the retention, vacuum deleted the file. The same reached the `_delta_log` of an export.

**Cause.** Vacuum took the log's word that a path was a data file, and so lent its rights in the store to whoever could commit.

**Fix.** A table records, as the feature `token-paths`, that a token has committed files. From then on vacuum leaves every path under `_delta_log/`, and every file that neither ends in `.parquet` nor holds
Parquet. One that is cut short is known by the page header after its first four bytes. It judges when it deletes, since a path can be committed before its file exists. Without tokens nothing changes: there every caller may drop the table.

**What remains.** Any Parquet file in the folder can be committed as the table's data, and a `write` token may remove the table's data. The store names no owner by which to tell such files apart.
Removals from before this release are judged so only once a token has committed again.

**Rejected.** Comparing the size with the entry's: at the commit, the refusals would let a token search for the size, and removal records do not keep it.
Sparing files that were stored long before their commit: a table's own registered files would then stay for good, and a new file would still be open to it.

**Second reading.** An independent model reviewer finds that the argument holds. A writer stores its files without the coordinator, so the store and the log are the same for its file and for a stranger's.
The premise is that a `write` token may commit any Parquet file under the folder, and that vacuum frees what it removes.

**Test.** `OtherFilesTest`. It replaces `StoreDatesTest.aStrangersFileSurvivesBeingAddedAndRemoved`, which committed without a token.
`aStrangersParquetFileSurvivesBeingAddedAndRemoved` is expected to fail.

**Cost.** Up to three requests for each dead file of another name. An empty one stays, since it may be the operator's marker and takes no room. So do the versions of one behind a bucket's delete marker. Vacuum logs how many it left.
