# A running coordinator took a lost slot for the end of the log

Fixed. Listed as operator/03 and leads-store/04. Breaks K4, B3 and R2.

**Found by** the independent tests of the operator's tools and of the store.

**How it showed** A follower that was behind served an old version, wrote its fence into the hole, and so made 21 acknowledged
commits void; `verify` found nothing. With the floor object lost instead, it wrote into slots that cleanup had freed.

**Cause** Only a fresh load asked whether later slots record the absent one as confirmed. And any slot of another term behind a
fence counted as void.

**Fix** Every reading of the log looks behind the absent slot. A takeover, and a reading a second or more after the last such
look, also list later slots and the newest root. A state never goes back to an earlier slot by loading again. A slot of another
term that was not in flight at the fence is damage, so `verify` and replays show the tables that were hit. A takeover requires the
log's last slot to be stored, which also keeps fences out of a folder that is being copied in, until its log has reached its
newest root.

**Test** `LostObjectsTest`. `RemoteProbeTest.aListedSlotThatIsGoneIsNotSkippedForALaterOne` now also expects the error.

**Cost** In a directory, one more system call for each probe, and two listings and a read at most once a second for each table. A
takeover makes about four more requests, and a first load two.

**What is left** Slots that are lost from the very end, with no later slot or root that records them, cannot be told from slots
never written.
