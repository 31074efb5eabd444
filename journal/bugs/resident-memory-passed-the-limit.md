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
