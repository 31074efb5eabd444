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

**Cost** In those conditions a read may wait up to 30 ms, or one round trip, longer.

## After the hang

Once the store was back, new calls waited behind those from the hang. `IoSchedulingTest.aHundredTablesFindConnectionsSoonAfterTheirStoreHasHung` allows a second, in simulated time, and now passes.

| Rule for a log's call that has waited a second | Longest wait of a new call |
| --- | --- |
| It goes last while no call at all is answered | 1,325 ms. One early answer ended the rule, with a second's calls still ahead |
| It goes last if it came during the outage | 1,820 ms. Tables that had recovered spent the top of the range on their old calls, and those still taken for silent got nothing |
| **The same, and it stays out of the top quarter** | 920 ms, and 5 at the median |

Real runs had three coordinators on two cores each, a hundred tables, and MinIO frozen for 10 s. The host took a quarter of the processor time. Each row is one run.

| Code | A commit for each table every | Longest wait before the fault | First commit after it: median; last table | Takeovers from a sequencer that was taken for failed |
| --- | --- | --- | --- | --- |
| before | second | 38 s | 7.0; 19.4 s | 64 |
| with this queue and the [write window](../overload.md#commits-in-a-cluster) | second | 6.1 s | 4.1; 15.6 s | 48 |
| also with tenures, and a first form of the [rule on outages](../failure-detector.md#after-an-outage) | two seconds | 2.4 s | 2.8; 6.0 s | 24 |

The first two were overloaded without any fault, so they say little. What remains is not traced. A guess: a slot that fell into doubt in the hang keeps its table stuck until the next write settles it.
