# `verify` said sound over lost slots within the retention

Fixed. Breaks O5, O6, K4 and R5. It came with the fix of [restored buckets](restored-bucket-was-corrupt.md), and was never released.

**Found by** the independent test of the fixes.

**How it showed.** A young table lacked all slots before its oldest root. `verify` did not name them and said sound, and their versions were `version_expired`.

**Cause.** `LogStart` took any such stretch for cleanup's work, without asking whether it could have expired.

**Fix.** The log still begins at that root, so later versions can be read. But until the lost versions have expired, `verify` names their slots, reads of them are `corrupt`, and cleanup announces no floor over them. Once the slots are back, a coordinator reads them again after a `verify` through it or a restart.

**Test.** `PointInTimeTest.lostFirstSlotsWithinTheRetentionAreDamageUntilTheyArePutBack`.

**Cost.** A bucket that is set back to before its retention was shortened looks the same, and does lack retained versions. `verify` now says so, until the retention is shortened again. The test of that case expected no problem, and now expects this.
