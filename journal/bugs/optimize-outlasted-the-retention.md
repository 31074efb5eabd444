# `optimize` failed if it outlasted the retention

Fixed.

**Found by** the author.

**How it showed.** Beside another writer, the run ended with `version_expired`. Nothing was lost.

**Cause.** It learns what others have done from the changes since its last look, and those had expired.

**Fix.** It plans again from the newest version. Once a plan has packed nothing, it also watches each batch: where changes have expired, it looks the batch's files up in the newest version and keeps its work.
A path may have been vacuumed and used again meanwhile, so the stored file must also have the ETag or inode, and the date, that it had before it was read.
As for any write with a `readVersion`, the moment between the last look and the commit must fit in the retention.

**Considered.** A pin would keep the changes, but needs an admin's token, and a hold stops packing itself.

**Test.** In `OptimizeTest`: `aRunWhoseVersionExpiresGoesOnFromTheNewest`, `aRunEndsEvenIfEveryBatchOutlastsTheRetention`, `aRemovalAmongExpiredChangesStands` and `aFileThatTookThePathOfAReadOneAmongExpiredChangesStays`.

**Cost.** The first batch is read again. A watched batch asks the store about each file, and takes a plan and another such round whenever changes have expired.
