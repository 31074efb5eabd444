# One wrong clock made manifests stale, or deleted those in use

Fixed. Listed as services/06 and services/07.

**Found by** an independent model tester.

**How it showed.** A coordinator that was an hour slow served a lag of 2 s for that hour. One load at a coordinator that was five hours fast deleted the others' manifests.

**Cause.** Both went by the machine's clock.

**Fix.** They go by the retention's clock: a lag ends and a generation is named by the later of the machine's and the store's time, and a sweep goes by the earlier. A commit that is dated in the future ends a lag at once.
By reading, a commit with such a date can still lengthen a lag if no load comes until that date has been reached.

**Test.** `WrongClockTest`. `RawClockTest` fails for any class of a coordinator that reads the machine's clock and is not listed with a reason.

**Cost.** None known.
