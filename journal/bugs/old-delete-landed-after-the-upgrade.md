# A delete of format 3's vacuum took a new file after the upgrade

Fixed. Broke the promise that a delete may land twice.

**Found by** an independent model tester (`verification/finds/operator/23`).

**How it showed.** In a bucket without versions, a path was vacuumed, the release upgraded, and the path committed again. The old delete then landed a second time.

**Cause.** Tombstones of format 3 state no hold.

**Fix.** Such a tombstone is held for as long after its date as a delete can repeat. One whose hold has ended keeps its first date. Format 2 dated tombstones only by the week, and format 1 had none, so from those, reuse no vacuumed path for an hour.

**Test.** `DoubledRequestsTest.soIsOneThatAReleaseWithoutHoldsHasJustVacuumed`.

**Cost.** None.
