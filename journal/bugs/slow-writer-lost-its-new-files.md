# A writer whose clock was a day slow had its new files vacuumed

Fixed. Breaks K6 and K7. Nothing confirmed was lost.

**Found by** the independent check of the clients' record.

**How it showed.** A vacuum between an `append`'s upload and its commit deleted the files, and the commit got `conflict`.

**Cause.** A writer's note was dated by the writer's clock alone.

**Fix.** It is dated by the later of that clock and the store's.

**Test.** `OrphansTest.aWriterWhoseClockIsSlowHasItsTimeToo`.

**Cost.** One more request to the store for each write of rows. A writer to which the store tells no time goes by its own clock.
