# A copy of a table that an old command is just creating is served

Open. Breaks the promise that a folder which is copied into an upgraded store is not served.

**Found by** a model tester of the [fix that serves an old command's tables](old-import-after-the-migration.md).

**How it showed.** An `import` of format 2 created a table, and its folder was copied within two seconds. The copy was served. So would half of one be.

**Cause.** Only the time at which the first slots arrive tells a copy from a table that was created in place.

**Fix.** None found. A log of format 2 does not state its folder, so such a copy has the same bytes and dates as an import that is under way. A shorter allowance would leave more confirmed imports unserved.

**Second reading.** An independent model reviewer finds that the argument holds only if the original is outside the store, or gone. `LateMigration` judges one folder by one slot. In the test, the original lies beside the copy, with the same table id and a longer log.
Left to try: adopt no folder whose table id already has a record, or lies in another folder with a longer log or an earlier first slot.

**Test.** `MigrationTest.halfACopyThatBeganAsItsTableWasCreatedIsNotServed` is expected to fail.
