# A copy of a table that an old command is just creating is served

Fixed if the original is in the same store, and otherwise open. Breaks the promise that a folder which is copied into an upgraded store is not served.

**Found by** a model tester of the [fix that serves an old command's tables](old-import-after-the-migration.md).

**How it showed.** An `import` of format 2 created a table, and its folder was copied within two seconds. The copy was served. So would half of one be.

**Cause.** Only the time at which the first slots arrive tells a copy from a table that was created in place.

**Fix.** A folder gets no record if another has the same first slot, and got it earlier, or at the same time and has a longer log.

**Still open.** The original may be elsewhere. A log of format 2 does not state its folder, so such a copy has the same bytes and dates as an import that is under way. A shorter allowance would leave more confirmed imports unserved.

**Second reading.** An independent model reviewer proposed that fix, and finds that the argument holds if the original is outside the store, or gone.

**Test.** `MigrationTest.halfACopyThatBeganAsItsTableWasCreatedIsNotServed`. `norIsOneWhoseOriginalIsElsewhere` is expected to fail.

**Cost.** Before such a folder gets its record, one object of every other folder is read. Each look at a refused copy repeats that.
