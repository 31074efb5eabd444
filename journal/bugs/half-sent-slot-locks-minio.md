# On MinIO, a sequencer that stops amid a slot's upload stopped its table for 30 s

Open for a cut of the network amid a small slot. Fixed for frozen processes and for large slots. Listed as record/04, and
perhaps as 26 among the earlier caveats. Breaks F1.

**Found by** the independent test of the record of requests.

**How it showed** With the sequencer frozen or cut off between a slot's first and last byte, no commit or read of the table was
answered for 30 s.

**Cause** MinIO (the release of January 2025, on one node) locks the name before it reads a conditional write's body. Beside a
half-sent PUT with `If-None-Match`, a HEAD, GET, PUT and DELETE of that name each took 30.1 s. A takeover must fill that very slot.

**Fix** On a server that calls itself MinIO, a slot, root or other small object of over 12 KiB is sent as a multipart upload of one
part. Only its completion is conditional, and MinIO's source shows that it reads that request before it takes the same lock, and
makes the same test, as for a PUT. Anything smaller leaves with its head in one write to the socket, so no frozen process can
leave half of it. `strace` showed the HTTP client writing up to 32 KiB at once; a TLS record holds 16 KiB.

MinIO tests a completion's condition only since 10 May 2024. So the check of the store now also tries to replace an object with a large one.

With commits of 4,000 files, a cut amid a slot then cost 2.0 s, and none of 599 pauses left a slot locked, where 3 of 245 had.

**What remains** One write of up to 12 KiB is up to ten packets. If the network fails for good between two of them, the lock is held as before: 30.6 s through a proxy that halves a small slot.
`MINIO_IDLE_TIMEOUT=1s` bounds that: one failover then took 1.4 s.

**Test** `MinioLockTest`, on a real MinIO; its case of a small object is expected to fail. It replaces a test that only modelled the
lock. `StoreCheckTest.aServerThatHonoursTheConditionOnlyForSmallObjectsIsRefused`.

**Cost** On MinIO, a large slot takes three requests: 22 ms where a PUT took 7 (medians of 200, on loopback, at a load average of 57 on 32
cores). Under one slot in ten in the check is that large. An upload that is cut off stays until MinIO expires it. Only one node was tried.

**Tried and failed** Skipping the slot is unsafe, since its sender may wake, finish it and acknowledge it. A conditional copy from
a unique name is unsafe too: MinIO ignored the condition and overwrote. Sending every slot in parts would close the rest of the
window. It was not done, since it triples the requests for every commit, and requests are what a
[busy coordinator](failover-on-busy-coordinators.md) lacks the processor time for.
