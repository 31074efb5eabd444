# `verify --data` reported damage when vacuum overtook it

Fixed. Shown by `verification/finds/operator/13`. Breaks U7 and U8.

**Found by** an independent model tester.

**How it showed.** A check that outlasted the retention listed rightly vacuumed files as missing, and exited with 1.

**Cause.** It never asked whether its version was still retained.

**Fix.** It asks before it reports a problem, and otherwise starts again with the newest version. If that expires too, it ends with `version_expired`. A pin would need a write, which a full or read-only store refuses.

**Test.** `VerifyBesideVacuumTest`.

**Cost.** None on a sound table whose version lasts.
