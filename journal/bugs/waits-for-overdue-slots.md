# A follower waits too long, or asks too often, for an overdue slot

Open. Both cost only time. They came with ebeae580, so no earlier release has them.

**Found by** a model reviewer's reading of that commit, and then shown in forced races. Neither was seen on processes.

**A read goes on waiting for a sequencer that has died.** While the store counts as slow, a read that has been told of an overdue slot waits for it for up to 8 s. That wait ends early only if the follower's state moves or it learns that the term has ended,
and it looks for neither itself. In the test it lasts the whole 8 s. By reading, any later read at that follower ends it, and so does its background watch once it has replaced the sequencer.

**A follower asks without a pause.** One that lacks more than an answer holds asks again until it has the end that it was first told. That end can be a slot that was served while in flight. Once that slot is overdue, later answers stop short of it,
and the follower repeats its question until the slot is confirmed or the term ends. The test stops it after 1,000 questions. The table's other reads at that follower wait meanwhile.

**The fixes** came too late for this release. With them both tests pass, and all three rows of `SlowLogTest` have the same figures.

- `ProbeBackoff.await` also ends once the sequencer has given no word for a second.
- `Feed.ask` goes on only while the last answer is short of its own end too.

**Test** In `CatchUpTest`, `aReadDoesNotGoOnWaitingForTheOverdueSlotOfASequencerThatHasDied` and `aFollowerStopsAskingOnceTheSlotThatItWasToldOfIsOverdue` are expected to fail.
