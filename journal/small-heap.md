# The main job in 256 MiB

Unless a section says otherwise, runs are `bench job --coordinator-memory 256MiB` on 60M files, once each, on a busy machine.

## Fitting at all

| heap; budget and cache | small plans a second | result |
| --- | --- | --- |
| 110 MiB; 52 and 17 | 50 | 3,824 plans unanswered. Index builds asked for 13 MiB and never got it |
| the same, builds take less | 50, 15 | indexes built, but the collector paused 40% of the time. One run of four died of `OutOfMemoryError` while commits backed up |
| 123 MiB; about 40 and 32 | 50 | still overloaded. Peak RSS 257 MiB, with a profiler attached |
| 117 MiB; about 38 and 30 | 15 | 221 MiB, p99 8.5 s, 324 unanswered. Builds could not get even 1.2 MiB |
| the same, and a build may borrow from background work | 15 | 221 MiB, p99 172 ms, 142 unanswered, all due in the first 17 s |

**The cache was too small.** A third of all allocation was decoding dead-row bitmaps and page indexes that had just been
evicted. They need about 26 MiB.

**The limits added up to the whole heap.** Budget, cache, HTTP buffers, the log's tail and the libraries' own objects came
to about 107 of 110 MiB if all were full at once, by arithmetic. That is the likely cause of the crash, but it was not
reproduced, so it is not proven. The input buffers [found later](#what-no-budget-counted) fit it too, since commits had
backed up.

**Plans starved the index that they waited for.** They held the plans' share while they waited, and builds drew on the same
share.

## Keeping up

These runs have the flat layout and no merge, unless a row says otherwise. The wait is the longest of any small plan, which
is about when the cold start's backlog ends. A client gives up after 60 s of asking. † marks RSS with a profiler attached.

| change | plans a second | longest wait | peak RSS, MiB |
| --- | --- | --- | --- |
| [waiting plans hold nothing](cold-start.md); one builder, first compiler, serial collector (`7beac5c`) | 25 | 88 s, and plans gave up | about 242† |
| the optimising compiler too | 15 | 56 s | 290† |
| two builders that keep their memory (`a4f4ce1`); the optimising compiler for hot code only | 50 | 75 s | 262 |
| the same with the first compiler only | 50 | 72 s | 241† |
| four builders and two passes (`533cdbd`); both compilers; parallel collector; heap of 112 MiB (`c3aa337`) | 50 | 32 s | 265† |
| the same with the merge, for 45 s: p99 146 ms, merge 9.7 s | 50 | 35 s | 256 |
| heap of 104 MiB (`27d7303`); hashed layout, the whole job for 300 s: p99 266 ms, commits 82 ms, merge 13.7 s | 50 | 45 s | **252** |

In the last run all 37,225 answers arrived and were right. Its RSS is 231 to 241 MiB, and peaks during the merge. That
leaves a margin of only 4 MiB. The fifth row changed three things at once, so their shares of the gain are not known.

**Small batches made every search dear.** With 5 MiB, a section of strings is ordered in about fifteen batches, and a search
visits each. Searching took 17.5 of 28 core-seconds while the backlog drained. A second pass that orders the leaves by their
hulls and batches them again costs nearly as much as the first (21 against 23 core-seconds), and brought searches down
to under 4 core-seconds in ten seconds. It also lets a builder work in 2.5 MiB, so all four cores build.

**The serial collector stopped the world for a third of the time:** 302 full collections and 1,172 young ones took 28 of
80 s. With the parallel one, a full collection takes 27 to 39 ms instead of 70 to 85. On an idle coordinator it costs 1 MiB.

**The optimising compiler need not take 65 MiB.** That was the reason for turning it off. It takes far less once it
inlines less, gives up on methods of more than 20,000 nodes, and gets only very hot ones.

## What was taken back

**The optimising compiler and the 104 MiB heap were taken back** (`a388134`). They fitted the main job, but not the
[fault check](../verification/check/README.md). Under it, peak RSS reached 258 MiB, and on two million files a coordinator died of
`OutOfMemoryError` just after it took over. The heap is 117 MiB again, with the first compiler only.

The parallel collector stays, except on S3 (`fcec389`). There it took peak RSS to 260 MiB, where the serial one had given
242 to 251.

## What no budget counted

A larger heap only hid the cause. To find it, the coordinators of
`check/run local --seconds 150 --files 2000000 --spill-cap-mib 512` got a heap of 92 MiB, which was dumped whenever a full
collection left much of it. None died, so the crash itself was not reproduced. One came within 6 MiB of it.

| held by | in a dump | now |
| --- | --- | --- |
| `verify`, which read a batch of rows on every core | 22 of 82 MiB, in 13 threads | reserves 2.5 MiB a reader, within half of the maintenance share (`81a3236`) |
| Jetty's input buffers. A request with a body keeps its 16 KiB until it is answered, however short the body | 8.4 of 61 MiB, for 537 requests. The limit on connections allowed 66 MiB | 4 KiB in a heap under 256 MiB, so at most 17 of 117 MiB (`d33abb6`) |
| idle pruning tools, two for each core | 2.3 MiB on twelve cores | the pool has at most one thread for each 12 MiB: eight in this heap (`81a3236`) |
| the SQL parser's tables, the jars' directories and the trusted certificates | 4.9, 2.7 and 0.8 MiB | unchanged, since they are fixed |

The price is that `verify` has two readers in this heap, and is slower. Charging input buffers to the budget for bodies
was considered and not built: plans are sent by POST, so those that wait for an index would crowd out commits.

Each row below is one run on twelve cores that other work shared, at a load average of up to 88.

| code | heap, MiB | most left by a full collection, MiB | peak RSS, MiB | promises |
| --- | --- | --- | --- | --- |
| before | 92 | 84 | 223 | all but the 3 s outage |
| `81a3236` | 92 | 69 | 220 | the followers fell behind the retention, so most were not judged; outage broken |
| `d33abb6` | 117 | 66 | 244 | the same |
| `d33abb6` again | 117 | 65 | 250 | all but the outage (longest wait 22 s) |
| `fcec389`, MinIO, 100,000 files, 170 s | 91 | 62 | 242 | all but the outage (23 s) |

These runs say nothing of outages, but that promise is missed on eight free cores too, by 5 s, at two million files.
The main job at `d33abb6`, dated layout, 60 s after a warm-up of 60 s, had all 12,578 answers right and no refusal:
p99 166 ms, commits 66 ms, merge 15.0 s, peak RSS 234 MiB.

Still uncounted, from reading the code and not from a dump:

- The log's tail in a leg of `verify` (4 MiB), and in a replay that goes around damage (16 MiB).
- Input buffers in a larger heap. At 1 GiB, the 25,000 connections that are allowed could hold 400 MiB, if every one of
  them had a request with a body waiting.

## Wrong guesses

- That fresh arrays for each section caused the full collections. Keeping them left 302 in a run with more plans, because the
  live objects of 1,500 waiting plans and their connections had filled the old generation.
- That the class archive's 28 MiB were resident because it is relocated. `ArchiveRelocationMode=0` changed nothing, and
  doing without the archive cost 5 MiB more.
- That the second crash had to do with taking over, or with index builders or parked plans' own objects. None of them
  stood out in a dump.

## The heap filled again

With members, shared disks and stored indexes, the fault check on MinIO had waits of 17.8 s. A full collection left 62 to 74 of 82 MiB, and the collector ran for up to half of the time.
The dominators in four heap dumps, and the processes' memory maps, showed this:

| held by | MiB | now |
| --- | --- | --- |
| an XML parser in every thread that had listed or met a 404, with its last connection | 5.5 to 9.5 | lent for one reply, through a private field of the SDK |
| JSqlParser's 614 tables of characters, of which 72 differ | 4.9 | 0.6, also through a private field. A test guards each |
| Jackson's buffers in every thread | 2.6 to 3.8 | pooled, but for the parser of actions |
| compiled code, outside the heap | 28 | 14 to 21, with higher thresholds |
| the two class archives, outside the heap | 63 | 4 more, since the rehearsal now has a takeover. Mapping them without relocation again changed nothing |

The SDK also took 40% of the processor time and 57% of all allocation. Two thirds of its calls were the reads that prove a state current, which ask about the same few objects.
So a GET that the SDK has signed is sent again as it is for five seconds. A client of our own would also save its 2,700 classes, but could not be tried against Amazon. Presigned URLs can be forbidden by a bucket's policy.

One run each, on fourteen cores of a machine whose other cores were overloaded:

| | waits over 3 s | longest, s | peak RSS, MiB |
| --- | --- | --- | --- |
| before, with native memory tracking and heap dumps | 27 of 1,024 | 13.8 | 253 |
| the first four rows above | 12 of 1,130 | 9.3 | 238 |
| and repeated GETs, with four proofs for each read where there were two | 6 of 2,292 | 6.9 | 241 |
| and the longer rehearsal, with the parallel collector, which was not kept | 19 of 1,128 | 8.8 | 248 |
| the serial collector again, with later changes to plans and commits, on a less busy machine | 4 of 2,868 | 4.6 | 239 |

All six waits of the third run followed the kill of all coordinators with their disks. Three cold processes then meet the whole backlog, and one spent a third of those ten seconds collecting. That is open.
