# Reads that do not wait for writes, and slots that overlap

## The problem

With three coordinators and a store 37 ms away, small plans had a p99 of 693 ms and commits 408, while the store stayed
quick. The distant profile showed the same at only 3M files: 760 and 774 ms, and at most 343 commits a second. So the cause
was not the table's size. Slots were written one after another, and a read was proved fresh by the next slot to land. Every
slow PUT therefore held up all the commits behind it, and all the plans too.

## Writing: a model first

A small model of the queue, fed with the distant profile's PUT times, ranked the options before any was built.

| slots | commit p50, ms | p99, ms | cost |
| --- | --- | --- | --- |
| one at a time | 95 | 732 | |
| one at a time, sent again at the PUT's p95 | 94 | 223 | |
| eight in flight | 76 | 810 | |
| eight in flight, sent again at the p95 | 73 | 177 | |
| eight in flight, sent again at 1.25 times the median | 72 | 157 | 1.25 PUTs a slot |
| eight in flight, always sent twice | 55 | 105 | 2 PUTs a slot |

Overlap alone makes the tail *worse*: slots are confirmed in order, so each commit waits for the slowest of several PUTs.
Hedging mends the tail, and overlap mends the median and the rate. Always sending twice is quickest, but doubles the
dearest request of an idle store and adds load to a slow one. The early hedge was chosen (`cc9ae2a`).

## Reading: the options

| how a read is proved fresh | waits for | verdict |
| --- | --- | --- |
| the next slot lands | a PUT, and whatever is ahead of it | what there was |
| the next slot is absent | a GET | never true of a busy log |
| a lease | nothing | rests on clocks, which the promises rule out |
| a marker that a successor *writes* | a GET | a full store would stop reads |
| a marker that a successor *deletes* | a GET | chosen (`a341384`) |

The price of deleting is that the marker must never come back, so it is created by one request that is never repeated.
The [argument](../docs/protocols.md) was written before the code, and [checked by someone else](checking-the-pipeline.md).

## Each change's own gain

Each row takes parts out of one build. Real machines, 60M files with 40 columns, three coordinators with warm disks, the
distant profile, 60 s without a merge. One run each, but two of the first. Every answer was right. The variants only
switch parts off or double a request, and were not committed; the serial log is in `f3ecdf3`.

| | small plans, worst p99, ms | commit p50, p99, ms |
| --- | --- | --- |
| all changes, hedged at the p95 | 138; 122 | 91, 218; 83, 190 |
| hedged early, and the marker read twice | 134 | 87, 178 |
| one slot at a time | 107 | 114, 244 |
| no hedge for slots | 111 | 90, 840 |
| one slot at a time, no hedge, one read of the marker at a time | 278 | 108, 686 |
| plans start after their proof, and bitmaps are fetched, not derived | 145 | 83, 187 |

- **Hedging slots** takes the commits' p99 from 840 to about 190 ms. The model had said 810 and 177.
- **Overlapping slots** takes 30 ms off their median, and 50 off the p99.
- **Overlapping reads of the marker** is worth about 160 ms of the plans' p99. That is by difference: the two other changes in its row did not hurt plans alone.
- **Planning during the proof** lowers the classes' medians from 44–61 to 41–53 ms. Its gain in the p99 is within the noise, which is about 15 ms.
- **Reading the marker twice** gained about 2 ms for 20 to 35% more GETs, and was dropped.

Other journals have the [merge](merge-on-an-object-store.md), the [rate](commit-rate.md), [older versions](older-versions.md) and [overload](overload.md).

## The distance that is left

Seen from a coordinator, a GET took about 33 ms at the median and 80 at the p99, and a PUT 60 and 150. So without a merge a
plan's median is 8 to 20 ms above one GET, and a commit's 23 ms above one PUT. At the p99 both are about 40 ms above.

With the merge, in a window of 75 s that weighs it four times as much as the job does:

| | plans p99 | commits p99 | merge, s | its plan and commit, s |
| --- | --- | --- | --- | --- |
| the new protocol alone | 255 | 268 | 21.9 | 8.0 |
| `cc9ae2a`, with the work on merges and older versions | 176 | 182 | 11.1 | 3.9 |
| the same on the narrow store | 207 | 84 | 14.6 | 2.8 |

The slowest plans spent their time on disk, processor, send and proof. Three experiments on the distant store
followed that, each on top of the one before.

| | plans p99 | commits p99 |
| --- | --- | --- |
| the local directory in memory | 136 | 188 |
| no large plans | 146 | 202 |
| background threads at the lowest priority, set from outside | 115 | 176 |

Time counted as *disk* stayed when there was no disk, so much of it is a thread that waits for a core in the middle of a
read. Four cores are short during a merge, and the kernel does not know which threads matter. Java 17 cannot lower a
thread's priority on Linux without a special flag or native code, so the last row is not in the product. Even it misses 80 ms.
What is left is the plans' own work: hundreds of scattered reads, and 430 KB of JSON over a link of 75 MB a second.

The whole job on `16aa80a` meets every target of the distant store but the plans' 107 ms. Its slowest 1% of range plans took
196 ms: 56 on the processor, 35 for the store, 34 for the disk, 32 for the proof and 21 before the client's hedge. Before the merge their p99 was already 96 ms, so
the merge is not the only cause. On the narrow store, the slowest plans during the merge mostly waited for the store, whose 200 MB a second the unpaced workers share.
A second distant run was lost with one of its load machines.

## The cost on a directory

[Timed alternately](#timed-against-release-01), the directory store became slower. A first comparison at 6M files with 25 s of warm-up had plans' p99 at 67, 77 and 76 ms
before and 92, 119 and 96 after, and commits' at 53, 42 and 38 against 85, 78 and 68. The most commits a second rose from about 2,400 to 2,800.
I guessed that more code needed longer to compile. With 60 s of warm-up on four other machines, the plans' p99 was mixed, but the medians, the commits' p99
and 0.3 more busy cores stayed on every one. Tracing each request's phases, and the merge's look-ups beside its tasks, are suspects. Neither has been measured.

## Wrong guesses

- **Eight fences everywhere.** Slots never overlap on a directory, so there they only cost time. One does.
- **Upkeep belonging to a term.** A sequencer that renews its term then lost its long compactions each time.
- **One budget for all hedges.** Reads used it up, and slots went unhedged just when the store was slow. They have their own (`7e8d25a`).
- **Slots would have to be pushed to followers.** They come with the answer that a read needs anyway, beside the marker's GET, so pushing was not built.
- **A minute warms an empty disk.** After 100 s, plans still had a p99 of 7.7 s. All figures above are with warm disks.

The early hedge sends more second copies, so its test's bound went from a tenth of the slots to a third, and it gained a bound on the p99.

## Timed against release 0.1

The dated job for 45 s around the merge, and `bench commits`, on idle machines. The two builds alternated. Times are in milliseconds, run by run.

| | 60M files: `f3ecdf3` | `e902e9d` | 6M files, merge of 2M: `f3ecdf3` | `16aa80a` |
| --- | --- | --- | --- | --- |
| small plans, worst class, p99 | 138, 68, 104 | 151, 130, 106 | 67, 105, 84, 67 | 106, 66, 83, 110 |
| …p50 | 15.5, 14.3, 15.1 | 16.6, 15.0, 15.5 | 8.2, 4.7, 6.7, 7.1 | 8.9, 6.9, 7.9, 8.9 |
| commit, p99 | 85, 30, 146 | 50, 135, 44 | 47, 39, 57, 37 | 69, 59, 74, 70 |
| merge, s | 6.1, 5.4, 5.9 | 6.0, 5.5, 5.5 | 14.1, 13.8, 13.8, 15.7 | 13.3, 11.3, 13.0, 15.9 |
| commits a second | 1,929, 1,925, 1,949 | 1,923, 2,030, 1,548 | | |

Each pair of runs at 6M had its own machine of eight cores. **On a directory, the new build was slower:** by 1 to 2 ms for a median plan, and
about 20 ms for a commit's p99 at 6M. It keeps 0.3 more cores busy, and the cause is not known.
