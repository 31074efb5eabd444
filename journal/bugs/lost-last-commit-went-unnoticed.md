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
Reads could also wait for a milestone unless the store refuses it.

**The local disk as a witness.** A second version 3 was acknowledged although the coordinator's own disk had survived. Each coordinator now notes the last slot that it serves of each table in `--local-dir` (`SlotNotes`), and refuses to load a log that lacks it (`LocalMilestone`).
A note is found by the log's location and the table's id, so a recovered, recreated or moved table has none.

| Considered | Why not |
| --- | --- |
| Write the note before the reply, or into a mapped page | A sick local disk would stop commits |
| Write it with the background milestone, twice a second | A thread that is woken for each slot leaves a far smaller gap, and slots that come meanwhile share a write |
| Keep it as a cache file | An idle table's would be evicted |
| Leave a notice in the store, which stops all coordinators | One forgotten disk would stop a store that was set back on purpose, and deleting the note would not undo that |

So a coordinator that lacks the note serves the shorter log while another refuses it. The notes are not synced, so a power cut of the coordinator's own machine can take the last ones too. They cover the 8,192 tables that moved last.

**Test.** `LocalMilestoneTest`, `UnfinishedCopyTest.aCommitIsMissedThoughItsCoordinatorDiedWithItsReply`, and the one after it.
`UnfinishedCopyTest.aCommitIsMissedThoughItsMilestoneAndEveryLocalDiskAreLostToo`, an expected failure, shows what is left.

**Cost.** On S3 a commit takes three round trips in place of two, and each slot costs one more PUT and a share of a delete. In a directory it is one more synced file.
