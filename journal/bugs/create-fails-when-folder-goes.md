# A create failed if its object was deleted at once

Fixed. Listed in section 5 as 27.

**Found by** the fault check, once.

**How it showed.** An `append` whose note had been backdated failed with a message about `_staging/`.

**Cause.** The temporary file was removed before the folder was synced. Vacuum could delete the note in between, and with it the empty folder.

**Fix.** The temporary file stays until the sync is done.

**Test.** `ShortLivedObjectTest`, which failed in that way without the fix. The first sighting kept no message, so this is the likely cause, not a proven one.

**Cost.** After a power cut a temporary name may be left, and goes after an hour like others.
