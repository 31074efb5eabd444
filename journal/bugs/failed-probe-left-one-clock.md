# A moment without room left retention to one wrong clock

Fixed. Broke K6, R5 and K7.

**Found by** an independent model tester (`verification/finds/core/08`).

**How it showed.** A shared directory took no new file for a moment, and a coordinator with a fast clock then vacuumed a retained version.

**Cause.** A failed probe of the directory's clock stood for ten minutes as "has none", also in the place of a good reading.

**Fix.** An earlier reading is carried on. Without one the directory is asked at each use, and meanwhile only [measured time](only-clock-is-wrong.md) counts.

**Test.** `WrongClockTest.aStoreThatOnceFailedToTellTheTimeIsAskedAgain`.

**Cost.** On a read-only directory, one failing system call for each look at the time.
