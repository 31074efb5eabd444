# A writer can take the room that a full store's ballast has made

Open. Listed as known bug 32. No promise is broken, since the manual says to stop the writers first.

**Found by** the author of the ballast, who documented it.

**How it showed.** By reading: once the ballast is deleted, a commit or a data file can fill its room before vacuum has logged its claim.

**Cause.** A store has no room that only one client may use.

**Tried and failed.** Refusing commits while the ballast is absent was considered and not built. Writers store their data files themselves, so it would not keep the room. And any failure of the store during a vacuum releases the ballast, so it would stop commits on stores that are not full.

**Test.** `FullStoreTest.aWriterLeavesTheRoomThatTheBallastHasMade`, expected to fail.
