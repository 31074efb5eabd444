# On MinIO, a sequencer that stops amid a slot's upload stopped its table for 30 s

Fixed for slots of any size, which now have [names of their term](../writing-a-slot.md) and no condition. The first fix, below, serves roots, results and fences. Listed as J40 and record/04, and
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

**What remained** One write of up to 12 KiB is up to ten packets. If the network fails for good between two of them, the lock is held as before: 30.6 s through a proxy that halves a small slot.
`MINIO_IDLE_TIMEOUT=1s` bounds that: one failover then took 1.4 s.

That then took a cut amid a takeover's fence. So on MinIO, the log's conditional writes now go in parts at any size. A takeover pays two more requests, and a commit nothing.

**Test** `MinioLockTest`, on a real MinIO, with `norDoesACutAmidAFence`. It replaces a test that only modelled the
lock. `StoreCheckTest.aServerThatHonoursTheConditionOnlyForSmallObjectsIsRefused`.

**Cost** On MinIO, a large slot takes three requests: 22 ms where a PUT took 7 (medians of 200, on loopback, at a load average of 57 on 32
cores). Under one slot in ten in the check is that large. An upload that is cut off stays until MinIO expires it. Only one node was tried.

**Tried and failed** Skipping the slot is unsafe, since its sender may wake, finish it and acknowledge it. A conditional copy from
a unique name is unsafe too: MinIO ignored the condition and overwrote.

Sending every slot of over 400 bytes in parts was built and measured. It is one constant, `Store.ONE_WRITE_BYTES`. It works: the cut that had cost 30 s cost 1.9 s.
But it makes [failover on busy coordinators](failover-on-busy-coordinators.md) worse, which takes no rare timing, so it was left out. Each pair below ran side by side on ten cores of an overloaded machine, once, at 256 MiB.

| | One PUT | In parts |
| --- | --- | --- |
| A commit of 20 files, median, warm | 16 ms | 31 ms |
| The coordinator's processor time for it, warm | 15 ms | 21 ms |
| The same in its first 50 commits, as after a restart | 51 ms | 70 ms |
| MinIO's processor time for it | 7 ms | 16 ms |
| The check, seed 91002, 140 s: commit requests answered `ok` | 12,556 | 10,090 |
| Waits over 3 s | 68 of 436 | 67 of 332 |
| Longest wait | 33 s | 49 s |
| Peak memory | 239 MiB | 244 MiB |

Both checks were starved. So they were repeated with seed 91002 and 170 s, one after the other, on 20 cores of a machine with a load average of 35 to 45.
In parts, three waits passed 3 s, the longest with 5.2 s, under plain pauses and cuts. With one PUT the longest was 2.2 s. That is one run each. Nor was it shown that 400 bytes and their head fit in one packet.
