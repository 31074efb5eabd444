# Resident memory passed `--memory` when the store fell silent

Fixed. Listed as record/08. Breaks B1 and L1.

**Found by** the fault check at 256 MiB, and by the independent test of the record at 384 and 500 MiB.

**How it showed.** On S3, under a mixed load with silences of the store, the peak was 258 to 262 of 256 MiB, 396 of 384 and 509 of 500.

**Cause.** Each kind of thread had a bound of its own, and slots in flight and reads of markers had one only for each table. A silent store
filled them all at once. A thread cost about 63 KiB of stack, and kept a native buffer of up to 128 KiB. Those buffers were 14 MiB at 241 threads.
The launcher's slack hardly grew with the heap, though the threads did.

**Fix.** `SharedThreads` bounds all threads that come and go with the load, by the heap's size. Helpers do without a thread, and slots and
markers queue for one. The calls to the store stay bounded by their connections. Below 512 MiB a thread keeps a native buffer of at most 16 KiB,
and the heap takes 90% of what is left instead of 95%, which pays for the threads that grow with it.

**Test.** `SharedThreadsTest`. The load that showed it ran once at each size, on S3, with five to eight silences. It peaked at 236 of 256 MiB,
365 of 384, 473 of 500, 450 of 512 and 922 of 1,024. With TLS for clients and peers, but not for the store, it peaked at 242 of 256 and 369 of 384.

**Cost.** Below 512 MiB the heap is 5% smaller: 111 MiB at 256, and 86 on S3. There, a read or write of more than 16 KiB allocates its native
buffer each time. The effect on speed was not measured.

## Less than 3% was left at 256 MiB

**Found by** the fault check on MinIO with partitions, which peaked at 249 MiB and demanded only 256.

**Cause.** Beside the heap's 86 MiB, a coordinator held 42 of mapped classes, 26 of compiled code, 19 of metaspace, 15 of stacks and 30 to 40 of C heap, of which
the JVM accounted for under 20. The rest was freed pages that glibc kept, and presumably zstd's contexts, whose number followed the cores up to 16.

**Fix.** The heap is unchanged. There is one zstd context for each 32 MiB of heap, and at least three. Below 512 MiB, a coordinator runs without glibc's caches for each thread,
maps blocks from 64 KiB up on their own, and inlines less. By themselves, such settings of glibc saved about 6 MiB, and the inlining 2 to 4. The contexts were not measured alone.

**Test.** The check now demands the 3%: `PromisesTest`, and `JudgeTest.limitsAreHeldToTheByte`. It peaked at 239 MiB (seed 91002, 170 s). The load with six silences of the store gave these peaks, in MiB.
Each ran once, four at a time on ten cores of an overloaded machine, with the JVM told that it had 32. TLS was on for clients, peers and the store.

| `--memory` | 97% | On S3 | On S3 with TLS |
| --- | --- | --- | --- |
| 256 | 248 | 233 (before: 247, with native memory tracking) | 239 (before: 246) |
| 384 | 372 | 353 | 364 |
| 500 | 485 | 461 | 466 |
| 1,024 | 993 | 933 | 887 |

No run lasted over five minutes, and with TLS the peak still rose by about 1 MiB with each silence. Compiled code is bounded only by its 64 MiB.

**Cost.** Below 512 MiB, a warm commit takes about 5% more processor time, and a cold one no more. At 256 MiB three threads compress or expand text at once. Large plans were not timed.

**Tried and failed.** Compiling a method after 1,000 calls in place of 200 saved about 6 MiB, but the first thousand commits took up to half as much processor time again, and a restarted
coordinator is short of that. Not relocating the class archive, and never compiling reflective calls, saved nothing. Inlining up to 10 bytes cost 20% for 2 MiB more.
