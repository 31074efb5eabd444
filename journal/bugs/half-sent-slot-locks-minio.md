# On MinIO, a sequencer that stops amid a slot's upload stops its table for 30 s

Open. Listed as record/04, and perhaps as 26 among the earlier caveats. Breaks F1.

**Found by** the independent test of the record of requests.

**How it showed** With the sequencer frozen or cut off between a slot's first and last byte, no commit or read of the table was
answered for 30 s.

**Cause** MinIO (the release of January 2025, on one node) locks the name before it reads a conditional write's body. Beside a
half-sent PUT with `If-None-Match`, a HEAD, GET, PUT and DELETE of that name each took 30.1 s. Without the condition they took no
time. A takeover must fill that very slot.

**Fix** None. Other tables and `/health` are no longer affected. With `MINIO_IDLE_TIMEOUT=1s` the same four requests took 1.1 s
and one failover 1.4 s, at a load average of 25 on 32 cores. The manual now advises that.

**Test** `LivenessTest.aSequencerThatFreezesAmidASlotsUploadIsReplaced`, which is expected to fail. It models the lock, and does
not run MinIO.

**Tried and failed** Skipping the slot is unsafe, since its sender may wake, finish it and acknowledge it. A conditional copy from
a unique name is unsafe too: MinIO ignored the condition and overwrote. A multipart upload with a conditional completion holds no
lock while it waits, and 100 races of six had one winner each. But it took 28 ms where a PUT took 9, on a busy machine, and it
would rest the log's safety on a second mechanism that could be tried on only one release and one node. It was not built, and is
the next thing to try.
