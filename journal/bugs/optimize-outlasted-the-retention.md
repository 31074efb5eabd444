# `optimize` failed if it outlasted the retention

Partly fixed.

**Found by** the author.

**How it showed.** Beside another writer, the run ended with `version_expired`. Nothing was lost.

**Cause.** It learns what others have done from the changes since its last look, and those had expired.

**Fix.** It plans again from the newest version.

**Still open.** It gives up after three plans that packed nothing, so it fails if every batch outlasts the retention. A pin would keep the changes, but needs an admin's token, and a hold stops packing itself.

**Test.** `OptimizeTest.aRunWhoseVersionExpiresGoesOnFromTheNewest`. `aRunEndsEvenIfEveryBatchOutlastsTheRetention` is expected to fail.

**Cost.** The batch at hand is read again.
