# What a small plan must cost, and what it waits for

Full-size runs are `bench job --profile distant --files 60M --columns 12` on a machine of their own. The others are single runs on a shared one, whose host took up to a quarter of the time.

## The wait on a distant store

A read is current only by requests that began after it arrived. So its floor is the slowest of four GETs, each of which is the quickest of several that overlap.

| ms | p50 | p99 |
| --- | --- | --- |
| One GET, sent once | 25 | 115 |
| Four questions at about 560 GETs a second, [in simulated time](one-proof.md#with-tenures) | 32 | 51 |
| Five questions with the earlier spacing, in simulated time | 39 | 60 |
| Five at full size (`aefceb1d`), 1,535 plans of 30 calm seconds | 45 | 69 |
| Four at full size (`1d6369c4`), the same plans | 38 | 59 |

Each full-size row is one run. Tenures, the spacing, the proof beside the slots and the collector's flags all lie between the two. With its merge, the first had 73 ms in its worst class.

So a real plan adds 6 to 9 ms to its looks: MinIO's own millisecond, the calls between peers, and sending. Its own 3 ms run beside them. A lower floor needs more requests, or witnesses.

## What the slowest waited for

| Cause | Seen as | What was done |
| --- | --- | --- |
| The looks | In calm seconds, nearly all plans over 68 ms | [Earlier looks, and the proof beside the slots](one-proof.md#with-tenures) |
| A merge's busiest two seconds | 20 plans of up to 105 ms. Three to six threads queue for each coordinator's cores, and a follower's proof wakes a dozen threads in turn | Four of those are off the path. Java cannot give a thread the class that would let others pass it at once |
| The disks' first fill | Plans read from the store for 40 s, and the fill took 66 s, at 135 MB a second on each coordinator | Twice as many indexes are fetched at once. Each moves only 22 MB a second, in requests of 1 MiB. The next run had 35 and 55 s, far from the half that was expected |
| One late GET under an older version | 3 of 87 took 170 to 210 ms | Small foreground reads are sent twice at once while the hedges' budget is half full. At one a second, in simulated time, their p99 falls from 96 to under 70 ms |
| Collections, at ten times the rates | A cycle of marking and five pauses each second | [Below](#the-collector) |
| Sending | In one run, 7 of 1,274 plans of about a megabyte took 24 to 156 ms more to arrive. In the next, none did | Nothing. The times are near multiples of 40 ms, the delay of an acknowledgement. A bare socket showed such waits over loopback with BBR, but too seldom to tell it from the machine's noise |

Reading the scheduler for the fill showed a second fault. The background could begin a call only while fewer than 48 of any class were in flight, and by arithmetic a sequencer's log holds 35 to 60.
So the busier a table was, the less its compaction could read. The log's calls now raise that limit, up to 72.

At ten times the rates the disks filled at only 55 MB a second, and plans went on fetching blocks for a minute. The [pacing](io-layer.md#pacing) halved the background's rate after any nine slow calls of the log.
A busy log has 80 such groups a second, and a pause of the collector makes one slow, so the rate fell though the store had room. That held compaction back too. The calls of 200 ms are now judged together.
In simulated time, with 700 calls a second and three pauses of 20 ms, the background moves 185 MiB a second in place of 19. The real runs did not record the rate, so that this was their cause is an inference.

## Processor time

The mean plan at 60M files has 2,300 files, or 400 KB of JSON. A prototype without HTTP, SQL, a proof or checksums needed 0.6 to 0.9 ms for it. That is 4,400 to 6,600 plans a second on four cores, so the target of 4,000 allows next to nothing else.

| A saturated coordinator, 40M files in a directory | Share of its time | Floor |
| --- | --- | --- |
| Sending, nearly all in the kernel | 24% | A bare socket takes 0.11 ms for 430 KB in writes of 64 KiB, and 0.08 in writes of 256 KiB |
| Unpacking and printing entries | 22% | Both move whole words already |
| Searching indexes, of which a quarter is reading their pages | 21% | The prototype made 40 to 100 reads |
| SQL | 5% | [Now a fourteenth of that](reading-sql.md) |
| The proof | 5% | A few calls to open a file |
| HTTP, admission, copies and the rest | 23% | |

No step has a quarter, and the three large ones grow with the reply. Larger writes would need direct buffers that slow clients could hold, for 3%, and were not built.
What is left to gain is in the form: the prototype's compact Arrow was a fifth as long, and took two thirds of the time.

## At full size on a directory

60M files of 40 columns, 50 s after a warm-up of 60, so the merge weighs six times as much as in the default run. One run each, on twelve cores of a quiet machine whose other twenty ran another benchmark.
The build is `7367419b` with the [direct calls](direct-calls.md), which a directory does not use. Every answer was right. Times are in milliseconds.

| | Dated | Flat | Hashed | `payments` | Random ids, 20M files of five columns | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Small plans, worst class, p99 | 17.0 | 17.8 | 24.1 | 16.8 | 15.1 | 15 |
| …one shipment | 13.8 | 13.6 | 22.3 | 11.8 | 12.9 | 20 with scattered ids |
| Older version, p99 | 38 | 41 | 63 | 46 | 36 | 50 |
| Commits, p50; p99 | 3.3; 12.9 | 3.3; 14.4 | 4.2; 22.3 | 3.7; 12.6 | 3.3; 12.0 | 5; 20 |
| Last hour, first file: p50; p99 | 7.5; 18 | 9.3; 169 | 12.2; 83 | 8.8; 17 | 8.9; 63 | 20 |
| A day as JSON beside the load, M files a second | 5.7 | 4.2 | 3.9 | 5.3 | 5.0 | 5 |
| Merge, s | 5.7 | 12.3 | 13.3 | 7.1 | 3.7, of a third the size | 4 |

Outside the merge, the p99 of all small plans in any 5 s was mostly 8 to 13. The slowest 1% spent 7 to 14 ms computing or queueing for a core, and up to 6 sending. Why the first file is late with flat and hashed paths was not looked into.

Alone, with twelve clients and uniform keys, the coordinator answered 2,664 small plans a second as JSON and 2,929 as compact Arrow, with its cores 8 to 9% idle. It took 30 s to get near that.
At 1.2 ms a plan, the profile of Arrow is flat: searching indexes 30%, encoding 16, unpacking entries 11, sending 11, the proof 5. So **4,000 is not within reach of any one change**.
Passing a leaf's packed digits straight to the compact form would save about 12% by that profile, for a second way through the encoder, and was not built.
A `stat` in place of the proof's failing `open` would save 2 to 5%, but Java's reports an unreadable file as absent, and the proof rests on absence.

A whole day came at 7.6M files a second as JSON and 10.4M as Arrow. Each large plan began as cheap work, and so kept a core free for a second, against itself. It no longer does.
One pair of runs on a busy machine had 7.2M before and 9.4M after for Arrow, but 7.6M and 6.9M for JSON, so the gain is not established.

## The collector

G1 sets its threshold for marking by the largest young generation that it might need. With 596 MiB that falls below the 240 that the caches hold, so it marked without a break.
Arrays of half a mebibyte got regions to themselves, and began three cycles in four. A coordinator now has a fixed threshold of 55%, and regions of 4 MiB.

| 55 s with 100 plans and 100 commits a second and a merge, in a directory | Cycles | Pauses | In all, ms | Longest | Plans' p99 | Peak MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 14 | 121 | 2,336 | 101 | 135 | 941 |
| After | 2 | 81 | 1,664 | 55 | 155 | 943 |

Only the counts can be trusted, since the machine was overloaded. The two flags were not tried apart.

At full size and ten times the rates, in one run each, a coordinator's marking fell from 0.15 cores to 0.06 or less, but its pauses took as long in all as before.
A sequencer at its most commits keeps 350 MB alive, which is over the threshold. It paused for half as long again as in the run before, at a sixth more commits. Whether the larger regions add to that is not known.
