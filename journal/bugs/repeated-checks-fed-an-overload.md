# Repeated checks of the log fed an overload

Eased. Listed as J28, and part of J39. Breaks F1.

**Found by** the author, by sampling the fault check's calls to the store.

**How it showed** Three coordinators made about 2,000 calls a second, which took two fifths of their processor time. Three in five were the checks that prove a read or a write.
With a hundred tables, each written once a second, commits backed up for 7 s without any fault.

**Cause** A check was sent again after a third of its usual time, or 8 ms. That hides a slow answer of a distant store. But where answers are late for want of processor time or connections, it adds to the cause.

**Fix** In a small process, and for 3 s after any log's call has had to queue, a check is repeated only after twice its usual time or 75 ms, and overlapping ones begin at least 30 ms apart. Which checks count as a proof is unchanged.

**Test** `SharedReadTest.aBarelyLateReadIsRepeatedOnlyWithRoomAndWhereTimesVary` and `ScarcityTest`.

**Runs** Three coordinators shared ten cores of an overloaded machine with a MinIO that kept its files in memory. Each of a hundred tables got a commit a second, from a client that moves on after a second. Each row is one run.

| Code | `--memory` | Fault | Longest wait of a commit |
| --- | --- | --- | --- |
| before | 256 MiB | one frozen | 7.7 s, and 7.1 s before the fault |
| after | 256 MiB | one frozen | 1.4 s |
| without the rule on queues | 1 GiB | one frozen | 11.2 s and growing, and 3.9 s before the fault |
| the same | 1 GiB | one frozen | 1.2 s |
| after | 1 GiB | one frozen | 1.8 s |
| after | 256 MiB | the store frozen for 10 s | under 3 s again within 10 s of its return |
| after | 1 GiB | the same | the same within 8 s |

The two equal runs differ as much as any others, so the machine's other load may explain the gain. Connections still run out while the whole store hangs. Requests then get `busy`.
No fix was tried for that. `IoSchedulingTest.aHundredTablesFindConnectionsSoonAfterTheirStoreHasHung` is expected to fail: once the store is back, new calls still wait behind those from the hang.

**Cost** In those conditions a read may wait up to 30 ms, or one round trip, longer.
