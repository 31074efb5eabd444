# A command that may not delete saw a version before coordinators served it

Fixed. Breaks R2.

**Found by** the check of the pipeline, by reading.

**How it showed** In a forced race: a command with `--store` and no right to delete read a slot that had landed without its
sequencer's knowing. A later read at a coordinator gave the version before.

**Cause** Such a reader cannot delete the term's marker, so coordinators went on taking the sequencer's word.

**Fix** A sequencer gives no word while a slot has been in flight for a second, so that reads probe. The command waits 1.2 s after
its delete is denied.

**Test** `FeedRacesTest.aSlotThatACommandWithoutTheRightToDeleteServedIsNeverTakenBack`.

**Cost** Such a command takes 1.2 s longer for each table on S3. This one argument rests on monotonic clocks that run at about the
same rate.
