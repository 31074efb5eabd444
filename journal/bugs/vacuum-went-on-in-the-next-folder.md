# Vacuum deleted the live files of the folder that replaced its table's

Fixed. Broke O6 and K9.

**Found by** the independent test of the operator's tools.

**How it showed.** A backup was renamed into a served store during a vacuum, which then deleted nearly all of the backup's 30,000 live files. A paused vacuum did the same to
a table that was dropped, removed, created again and loaded with the same file names.

**Cause.** A claim goes with its folder. Vacuum deleted by path, batch after batch, and never asked whether the log was still the one that held the claim.

**First fix.** Like cleanup, vacuum aims each batch, checks slot 0 and the folder's inode, and only then deletes (`OwnFolder`). So do its deletes of writers' notes.

**Cost.** One read of slot 0 for each batch, and in a directory for each folder of a batch, whose folders are now synced one by one. Not timed.

**What that left.** A bucket without versioning gets the check but no aim, which would list every name between a batch's first and last, and which
[MinIO ignores](cleanup-in-a-folder-that-is-being-removed.md). There the batches that are held up after their check can still reach reused file names.
`VacuumOfAReplacedFolderTest.soItDoesInABucketWithoutVersioning` is expected to fail.

**Fix.** Since format 3 the next table has a folder of its own ([the catalog](../catalog.md)), in every kind of store.

**It came back.** That fix also removed the aimed deletes. But a store that is emptied, catalog and all, gives the first folder out again, and the test
had been changed to keep the catalog. Deletes [name their objects](../late-deletes-and-clocks.md#a-store-that-is-emptied) again, now also in a bucket without versioning.
MinIO without versioning stayed open to a delete that is held up after its check. It seemed that only unique folders would end that, since MinIO ignores a delete's conditions and an emptied store holds nothing to tell by. They would break the promise that a name's first table lies in `STORE/NAME`, and [each writer that relies on it](../backup.md#the-names-own-folder).

**Second reading.** An independent model reviewer confirms from MinIO's source of February 2026 that deletes ignore conditions. But the argument that only unique folders help does not hold. MinIO refuses an expired presigned request by its own clock, and tests that after it has read a batch's body.

**Third fix.** On such a server a prepared delete reads the store's clock before its check, and is presigned for 4 s from then (`ExpiringSignature`). A new catalog waits as long before its first table (`LateDeletes`).
A batch that expires is prepared, checked and sent again in halves, five times at most. It costs one listing for each batch, and three requests for each create. Not timed.

| Tried or considered | Outcome |
| --- | --- |
| Give one request its own signer through a plugin | The SDK kept it for the whole client, whose every request then expired. The client now has one signer, which a request's property switches |
| Date an ordinary signature almost 15 minutes back | Not tried. It rests on the server's allowance for clocks, which no standard fixes |
| Wait before the first table of every name | Would also cover a name whose folder and records were removed from a catalog that stays, but slows every create |

**What is left.** That case, a stall inside MinIO, and a file that is stored before its table exists, for which `MinioLockTest.evenIfTheFilesAreStoredBeforeTheirTableExists` is expected to fail.

**Test.** `HeldUpVacuum` on a directory, S3Proxy and MinIO, and at every step of a vacuum, `VacuumOfAReplacedFolderTest`.
