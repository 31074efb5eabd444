# A log that had lost its last commit was served and extended

Fixed. It was listed as a limit.

**Found by** the author, and shown by an independent model tester.

**How it showed.** Version 3 was acknowledged, its only coordinator was killed at once, and the store lost the slot. The next coordinator served version 2,
and acknowledged another version 3. A power cut under a one-drive MinIO had done the same in the fault check.

**Cause.** The [milestone](../milestones.md) was renewed twice a second, and no reply waited for it.

**Fix.** No answer of the sequencer leaves before a milestone covers the slot that it rests on. Slots that are confirmed together share one, and later slots are
written meanwhile. If it cannot be stored, the write and its repeats get `outcome_unknown`.

**What no fix can do.** A store that loses both objects is, byte for byte, one that was never sent them. So is one that loses any greater number of copies.
A store that confirms what it has not synced can do that, so MinIO's setting in the manual is still needed.

**What is left.** Reads do not wait for a milestone, since a full store must still be read. So a version that was served but never acknowledged may rest on its slot alone.

**Second reading.** An independent model reviewer finds that the argument holds only if the store is the sole witness, as when every local directory is lost too.
Left to try: each coordinator notes a table's id and last confirmed slot in `--local-dir`, and refuses a shorter log after a restart. A whole store that is set back on purpose would then need `recover`, as one folder does today.
Reads could also wait for a milestone unless the store refuses it.

**Test.** `UnfinishedCopyTest.aCommitIsMissedThoughItsCoordinatorDiedWithItsReply`, and the one after it.
`UnfinishedCopyTest.aCommitIsMissedThoughItsMilestoneIsLostToo`, an expected failure, shows the loss of both objects.

**Cost.** On S3 a commit takes three round trips in place of two, and each slot costs one more PUT and a share of a delete. In a directory it is one more synced file.
