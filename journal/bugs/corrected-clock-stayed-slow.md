# A slow clock that was put right let vacuum take retained versions

Fixed. Broke K6, R5 and K7.

**Found by** an independent model tester (`verification/finds/core/04`).

**How it showed.** A coordinator on S3 started ten minutes slow, and its clock was then set. A new table's commits were dated ten minutes early, and expired at once elsewhere.

**Cause.** Each table read the store's clock for itself. A first reading that agreed with the stepped clock was taken for the same clock, and set back by the step.

**Fix.** A process has one `RetentionClock`, and reads the store's time as it starts. A bucket's first reading is never set back.

**Test.** `WrongClockTest.aClockThatIsPutRightBeforeATableIsOpenedDatesItsCommitsTruly`.

**Cost.** None; it saves a request for each table.
