# Seeing where a request's time goes

On an object store, plans had a p99 of 693 ms while the store's own writes had 48 ms. The explanations came from profiles that slowed the run, or from guesses.
Repeating the run took several machines and scripts. This entry covers the two tools that replace that: a trace in each request, and a store's times on one machine.

All figures are from a shared machine of 32 cores whose load average was 30 to 120. They show which wait is largest, and are no measure of the product's speed.

## The trace

A request moves between threads, fans out over a pool, and waits with no thread at all.

| option | why, or why not |
| --- | --- |
| Add up each call's duration | Eight parallel GETs of 30 ms would be 240 ms of a request that took 35 |
| Time only the request's own thread | Its wait for the pool hides whether the pool computed or fetched |
| Give each moment to the most important phase that any thread is in | Four threads that each read a fifth of the time would show as 59% disk |
| **Share each moment among the threads at work** | Chosen. The phases add up to the elapsed time, so what is left at the client is truly unexplained |

The outer phase wins, because otherwise a proof would show as a store call. A commit's thread cannot know which part of its wait was its own slot's write,
so the writer tells it afterwards, and the time moves from `turn` to `write`. A forwarded commit takes over the phases in the sequencer's header in the same way.

Entering and leaving a phase costs about 135 ns, and the header 1.3 µs, on one thread. A plan can make thousands of local reads, so those take no lock: each costs two clock readings, 72 ns,
and is charged only if it took over 50 µs. For 2,600 reads that is 0.2 ms in a plan of 11 ms. This is arithmetic on a microbenchmark; the machine was too noisy to time whole plans with and without.

Sending comes after the header. A trailer would need chunked replies, and few clients read one. The load generator times the reply from its headers to its last byte instead.

**`processor` is what is left on a thread, so a wait without a hook looks like computing.** The slowest commits of a saturated table first showed 1,065 ms of it, on coordinators that were mostly idle.
They were waiting for checkpoints. With a phase for that, the same run shows 14 ms. Distrust a large `processor` when the cores are not busy.
Likewise a read that loses its core shows as `disk`.

## The relay

It has a thread for each connection and parses HTTP, because the delay depends on the method and every request must draw its own. It is a process of its own, away from the load's garbage collection.
It reports its error against the drawn times, since a busy machine wakes it late.

| checked | wanted | got |
| --- | --- | --- |
| Distant GETs at 3,870 a second, time added, p50 and p99 | 25 and 112 ms, stalls included | 25.6 and 113.7 ms |
| Narrow GETs at 3,400 a second | 10 ms | 10.2 ms, and 15 at p99 |
| Distant, downloads of 200 MB, one and four at once | 85 MB/s each | 82 to 83, with the first delay |
| Narrow, the same | 200 MB/s together | 196 and 200 |

MinIO's own time comes on top: about 2 ms for a GET and 4 to 9 ms for a PUT at the median.

**Cutting a coordinator off.** Network namespaces and firewall rules need privileges. A proxy in front of each coordinator cannot tell who is calling, so the victim could still reach its peers.
Each coordinator therefore gets a hosts file that resolves its peers' names to a loopback address of its own, where the gates know both ends. The gates exist only in a run that needs them.

**A kept table** is MinIO's bucket folder, without its system folder. A new server takes up a hard-linked copy as it is. Three million files take 1.2 GB.

**The load generator would have slowed the merge.** A worker held one of 13 permits while it sent its runs. With two or three PUTs for each of 300 tasks, that alone comes to about 4 s on the distant store.
There are now four times as many permits on S3. The 300 workers still share one S3 client.

## What it showed

Three million files, three coordinators, 90 s after a warm-up of 60 s, with a merge of 100,000 files. This is the protocol of f3ecdf3, one run each, and the times are means in ms.

| | distant | narrow |
| --- | --- | --- |
| Small plans, worst class, p99 | 760 | 382 |
| Their slowest 1% | 837, of which proof 721 | 450, of which proof 317 |
| All of them | 185, of which proof 157 | 82, of which proof 59 |
| Commits, p99 | 774 | 256 |
| Their slowest 1% | 895: turn 584, write 262 | 313: turn 102, write 97 |
| Older versions, all | 439: store 240, proof 160 | 260: store 150, proof 61 |
| The merge's commit | 4,629: store 2,127, processor 1,146 | 2,507: store 1,295, processor 807 |
| The merge's tasks | 8,245 at the median, not broken down | 6,864, of which queue 5,445 |

A plan's wait is mostly its proof, which takes about two writes to the log. Permits, the store and the disk hardly show at this size, where everything is local; they may at 60M files.
Writers that never pause got 343 commits a second on the distant store, and each waited 307 ms in a queue, 385 ms for its turn and 93 ms for the write. That is about 32 commits to a slot.
