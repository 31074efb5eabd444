# Cleanup can reach the next table if a dropped table's folder is removed

Fixed. Broke B3.

**Found by** the author, while fixing [a checkpoint that outlived a drop](checkpoint-that-outlives-a-drop.md). The deletes were found by reading.

**How it showed.** The folder was removed, and the name created again, just as cleanup wrote the dropped table's root. The new
table could not be read afterwards. A sweep that was under way went on to delete the new table's slots and runs.

**Cause.** Cleanup checked that the log was still there, and then wrote or deleted. A removal by hand could come in between.

**First fix.** A root or floor [names its log](late-slot-in-a-removed-folder.md), and the next log passes it over. A sweep aims each batch of
deletes, then checks slot 0 and the floor's root, and only then deletes. In a directory it aims by opening the folders, in a versioned
bucket by listing version ids, and in other buckets by listing ETags, which become the deletes' conditions.

**Cost.** Two reads for each batch of deletes, and without versioning a listing of its names.

**What that left.** S3Proxy compares the ETag, and Amazon's manual says that S3 does, which was not tried. MinIO ignores it, so there a batch
that is held up while the folder is removed and the name used again still deletes the new log's slots of the same numbers, unless versioning
is on. With no condition, only names that differ from log to log would stop it, which is a new stored format. The same holds
in a directory whose files are removed while its folders stay, and on systems where Java cannot delete through a folder's handle.

**Tried and failed.** Every condition that a delete can carry was sent, with a wrong value, to MinIO RELEASE.2025-01-20 without versioning. Each time the object went:

| Request | Condition |
| --- | --- |
| `DELETE` | `If-Match`, also with `versionId=null`; `If-Unmodified-Since`; `x-amz-if-match-size`; `x-amz-if-match-last-modified-time` |
| batch delete | `ETag`, `Size` and `LastModifiedTime` |

So the server cannot tell a late delete from a timely one, and the sender can be paused after any check of its own. A `PUT` with `If-Match` was refused rightly, but
it can only empty a slot, which then counts as damaged and still needs a delete. Not built: signing each delete to expire, and keeping a note outside the table's folder that makes a create
wait until then. That is a new stored object, rests on clocks, and blocks the name after a crash.

**Fix.** Since format 3 the names do differ from log to log ([the catalog](../catalog.md)), and a dropped table is not cleaned up.

**Test.** `RemovedFolderTest`.
