# Turning versioning on during a vacuum let a repeated delete take a live file

Fixed.

**Found by** an independent model tester (`verification/finds/core/44`).

**How it showed.** A vacuumed path was stored and committed again at once. A second copy of the delete then hid the new file.

**Cause.** The tombstone's hold went by what the bucket was after the deletes, and not when they were sent.

**Fix.** The longer of the holds from before and after the deletes counts.

**Test.** `StoreDatesTest.aDeleteHoldsItsPathThoughVersioningIsTurnedOnMeanwhile`.

**Cost.** None.
