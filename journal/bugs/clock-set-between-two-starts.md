# A clock that was put right between two starts ended retention early

Fixed. Broke K6, R5 and K7.

**Found by** an independent model tester (`verification/finds/operator/21`).

**How it showed.** A coordinator started an hour slow, the clock was put right, a table was created, and a second coordinator started. That one expired a version the moment it was replaced, and vacuumed its files.

**Cause.** The first ignored the step, and dated commits an hour early. The store's later dates should then count, but the table's first slot was late too, so the table passed for a copy, whose dates mean nothing.

**Fix.** Before it dates a commit behind its machine's clock, a sequencer stores a note. In a store with that note, later dates always count.

**Test.** `OnlyClockTest.aClockThatIsPutRightBetweenTwoStartsEndsNothingEarly`.

**Cost.** In a copy of such a store that keeps no dates, periods begin again.
