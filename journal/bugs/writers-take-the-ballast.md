# A writer can take the room that a full store's ballast has made

Open. Listed as known bug 32. No promise is broken, since the manual says to stop the writers first.

**Found by** the author of the ballast, who documented it.

**How it showed.** By reading: once the ballast is deleted, a commit or a data file can fill its room before vacuum has logged its claim.

**Cause.** A store has no room that only one client may use.

**Why no fix is possible.** Vacuum may delete nothing before its claim is stored, or it could delete a file that was added again. So it needs room on a store that has none,
and the only way to make room is to delete the ballast. Delete and create are two calls, in a directory as in a bucket, and stored objects cannot be overwritten.
Between the two, a writer can store a data file, which it does by itself and without asking a coordinator. More ballasts only allow more tries.

**Considered.** Refusing commits while the ballast is absent stops no data file, and those are what fills a store. Any failure of the store during a vacuum releases the ballast,
so it would also stop commits on stores that are not full.
In a directory that does not copy on write, the ballast's own blocks could be overwritten and linked as the claim, so the argument above holds only for the store's present calls.
That was not built: it helps neither S3 nor ZFS or Btrfs, and it would change how the sequencer writes slots, perhaps in another process than vacuum's.

**Test.** `FullStoreTest.aWriterLeavesTheRoomThatTheBallastHasMade`, expected to fail.
