# A merge that stopped before it opened left its source for good

Fixed. Listed as faults/05.

**Cause** The source is stored before the merge opens, since workers may lease a task at once. It was listed only afterwards, in the merge's own folder.

**Fix** A writer's note lists it first, so vacuum deletes it a day later. The note is withdrawn once the merge lists it. A command that
fails to open its merge deletes the source at once. Storing it after the opening would have had workers wait for a command that may be dead.

That first let vacuum take the source of a live merge whose note was a day old, as the check of the row commands showed by backdating notes: the
command failed with `internal`. A merge that finds its source gone now starts again.

**Test** `MergeOutcomeTest`.

**Cost** One small write and one delete for each attempt. Sources that earlier releases left must be deleted by hand.
