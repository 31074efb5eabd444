# A copy of a table that an old command was just creating was served

Fixed. Broke the promise that a folder which is copied into an upgraded store is not served.

**Found by** a model tester of the [fix that serves an old command's tables](old-import-after-the-migration.md).

**How it showed.** An `import` of format 2 created a table, and its folder was copied within two seconds. The copy was served. So would half of one be.

**Cause.** Only the time at which the first slots arrive tells a copy from a table that was created in place.

**Fix.** A folder gets no record if another has the same first slot, and got it earlier, or at the same time and has a longer log.

**That left** an original which is elsewhere. A log of format 2 does not state its folder, so such a copy has the same bytes and dates as an import that is under way.

**Second fix.** The two need not be told apart, since neither should be served yet. An import has one commit, so a folder gets its record only once it has that commit and every run that it names. A copy that passes is a whole version.
Deleting `LateMigration` would be simpler, but would leave [confirmed imports unserved](old-import-after-the-migration.md) again.

**Test.** `MigrationTest.halfACopyThatBeganAsItsTableWasCreatedIsNotServed` and the two after it.

**Cost.** Before such a folder gets its record, one object of every other folder is read, and the footer of each part of its runs. Each look at a refused copy repeats that.
