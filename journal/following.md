# Following the log, and taking over

## The problem

Every read probed the store: GETs up to an absent slot, then a LIST of the floor. At ten times the load that made 120M GETs and 22M LISTs a day, and a fifth of
a follower's CPU. On a MinIO cluster the GET of the absent slot also made its PUT sleep for 250 ms ([scale](scale.md)).

## How it was measured

Four coordinators (first compiler only), MinIO 2025-01-20 on one node in memory, and `bench drive`, all on eight cores of a busy machine; 300,000 files. A relay delayed GETs and LISTs
by 10 ms and PUTs by 20, and counted requests. Runs of 12 to 15 s alternated. The cores could not carry 500 commits a second.

**MinIO on several nodes was not run here**: in a container it refuses peers on loopback. The relay stood in for its locks. A request for a slot that met a conflicting one in flight
waited 250 ms and tried again. That model lacks the real server's late unlocking.

## Who tells a follower where the log ends

100 commits and 60 plans a second, 40 columns, three runs each. Times are in ms, CPU is in percent of a core.

| | plans, p50 | plans, p99 | commits, p99 | sequencer's CPU | a follower's | GETs of slots a second | LISTs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| probes (66d9283) | 83, 63, 65 | 198, 145, 150 | 140, 106, 115 | 98 to 111 | 66 to 75 | 298 to 355 | 63 to 70 |
| the sequencer gives the number (1b5d13c) | 75, 67, 93 | 158, 124, 301 | 94, 81, 191 | 96 to 100 | 58 to 62 | 105 to 136 | 3 to 6 |
| **it gives the slots too** (69b2d75) | 55, 58, 53 | 102, 153, 108 | 90, 103, 86 | 87 to 106 | 51 to 55 | 33 to 42 | 3 to 4 |

Sending the slots saves a round trip, and cost the sequencer no more than its own probes had. That is with three followers: each takes the whole log from it, 3.5 MB a second at 500 commits.

With the model of locks, 12 columns and delays of 2 and 4 ms:

| | plans, p99 | commits, p50 | commits, p99 | collisions a second |
| --- | --- | --- | --- | --- |
| probes | 334, 564, 545 | 161, 84, 122 | 537, 532, 937 | 6 |
| asking | 70, 138, 83 | 24, 36, 27 | 55, 98, 64 | 0 |

- **The fallback lists first.** Had it read the absent slot, one slow write on a MinIO cluster would send all followers to the store, where they would slow the next write too.
- **One question at a time (b8f4367) was slower than probing**: p50 and p99 of 84 and 147 ms, against 47 and 103 for probes, in one run each with 12 columns. A read waited for the question
  before its own, and then for two writes. With three open at once it was 52 and 94.
- **Patience was first taken from the time of a GET alone.** On four real nodes, where a PUT took 30 to 38 ms, nine followers then gave up on a healthy sequencer often enough to make 20 LISTs a second.
  It now follows the answers' own times too (922b84c). A read that has given up does not listen for the late answer.
- **Reads first tried a silent sequencer again after doubling rests.** In the second after a freeze the median plan took 137 to 166 ms. With the retry in the background it takes 33 to 90.

Cheaper proofs that were not built:

| proof | why not |
| --- | --- |
| a marker that a successor writes before its fence | earlier releases fence without one |
| the slot after next is absent, which no write is about to touch | cleanup may have deleted it; only fences stay |
| a GET of the next slot beside the write in flight | by arithmetic it saves 0.4 of a write at those latencies, and it reads the slot that is written next |
| a LIST by each follower beside its question | it keeps the LISTs and their CPU |

## Takeover

200 commits and 40 plans a second, 3 columns, delays of 5 and 10 ms. Both sides had the newer client. Seconds count from the signal; "back" is the first half second from which no commit that
was due took over 150 ms. Most rows are single runs.

| fault | build | takeover logged | longest commit | back |
| --- | --- | --- | --- | --- |
| sequencer killed | 66d9283 | 0.65 | 2.7 | 2.5 |
| | d08aa01, 82e7f5a | 0.56, 0.62 | 0.8, 1.0 | 1.0, 1.0 |
| sequencer frozen | 66d9283 | 1.44 | 2.9 | 3.5 |
| | d08aa01, 5861813 | 1.26, 1.29 | 1.8, 2.1 | 4.0, 5.0 |
| | 82e7f5a, twice | 1.20, 1.31 | 1.9, 2.4 | 2.0, 2.5 |
| follower killed | d08aa01 | | 0.25 | 0.5 |
| follower frozen | d08aa01 | | 1.4 | 2.5 |

A second frozen run of 66d9283 still had a backlog from its start when the fault came, as had every run at 250 to 500 commits a second but one.

- Every waiting write probed the store inside the new sequencer's turn, and a call that began late waited for a whole ping of its own. Both are gone, by reading the code and not by separate measurement.
- The stragglers at 4 to 5 s were clients of the successor. They began to spare it and moved at once, some to its frozen predecessor. They now move once the new home has answered.
- Cold code was the first guess and mostly wrong: in the successor's first 4 s the interpreter had 1% of the samples, the compilers 15% and look-ups of paths 20%. Followers now search for keys, which
  spares a successor the fetching of their filters; a test shows that, but these tables were too young to time it.
- A successor that is mute from the start is deposed if nobody has witnessed it within a second. Unit tests and the simulation cover that; it was not timed under real partitions.
- **Needless takeovers remain when new JVMs meet a full load on shared cores**, in 8 of 32 runs, against 1 of 12 with 66d9283, which had fewer of the heavy ones. In the one that was traced, the sequencer
  answered nothing and wrote nothing for over half a second. Skipping the last 250 ms of waiting may contribute.

## Older versions

The search that tells whether a version is retained read slots one after another. The oldest version found retained now answers for later ones. In the first table's runs, p50 fell from 212 to 224 ms
to 136 to 156, and the maximum of a dozen plans from about 400 to 185 to 265. Replays take their memory from an allowance of their own: in the plans' budget they could hold all that their own plans then need.

## The simulation

It ran 3,950 seeds as of d08aa01, 1,200 as of 69b2d75 and 4,650 as of 922b84c, with no failure. With the read between two writes removed, it fails at seed 6. With a write that began before the question
taken as proof, its first 50 seeds passed, and `FeedRacesTest` fails.

## The details as built

### When a follower takes over

A table's **heir** is the first ready member in the table's order, other than its sequencer. It takes over at once when the sequencer asks it to, as on SIGTERM, or when
it and one more member miss the sequencer. That takes a refused connection, or a silence of twice that peer's longest lately, from 0.3 to 1 s. The others' requests
wait for the heir's answer and then go on from its fence. Where that fails, as with only two coordinators, each decides alone:

- At once, if the table has no sequencer, if the last one resigned on SIGTERM, or if the log names its own address.
- At its first write, or else after five minutes, if the process at the log's address is on another store or does not lead
  that term. If that process refuses the token or cannot read the request, the log must also stand still for 250 ms.
- At its first write, if the sequencer has an older format. A coordinator of that format cannot read the new fence, so it
  refuses the table from then on, and never takes over without deleting the marker.
- If the sequencer refuses the connection, is silent for a second or reports that its store is, and the log then stands
  still for 250 ms, or has done so at the end of that silence.
- Even while the log moves, if a write is waiting, a third coordinator still answers, and the sequencer misses one more
  ping. It may be hearing requests whose replies are lost. The sequencer must have answered this coordinator before, or
  else have been reached by nobody within a second. Coordinators find each other, and note whom they have reached, in
  the small objects under `witnesses/`.
- Within 3 s of losing a sequencer, if its successor leaves two questions unanswered for 250 ms each and nobody else has reached that. Each
  coordinator does so once for each loss, and not if it has led meanwhile.

A sequencer that leaves a ping waiting but answers other calls is not silent, and a coordinator that has stood still itself
pings again before it blames another. Coordinators that cannot reach each other
do not take a busy table back and forth: one that reaches nobody, or that has never heard from a sequencer which others
reach, answers `busy` or `outcome_unknown`, and its clients move on. It also complains to the sequencer. One that gets
a complaint, and reaches no other coordinator, resigns and leaves the table alone for 2 s. So two coordinators are enough to
replace a sequencer whose replies are lost.

A ping fails if the coordinator has lost its whole store. Otherwise its answer tells for which tables the store fails, and
only those are taken over. It also names the calls that have been under way for 2 s. A call that goes unnamed for 5 s was lost,
and ends like one whose connection broke.

Coordinators also watch the sequencer without waiting for a write: four times a second on a table that is in use, and
otherwise every 5 s until it sleeps. Unprompted, they depose one that they have never reached only after five minutes, unless it is the first that they find. On S3 the
followers of a busy table also search for a few idempotency keys, so that a successor has those filters at hand.

### Probing

One probe, which began after they arrived, serves all the requests that are waiting.

1. It reads the new slots: in a directory until one is absent, and on S3 those that a listing names. If there are 32 or more, it goes on
   from the newest root, provided that lies as far ahead and can be read. So does a takeover.
2. It makes the last slot durable, and those that it records as unconfirmed. In a directory, a file is visible before its
   folder is synced, and a file server that restarts meanwhile takes it back, so the slot is read again afterwards.
3. In a directory it is done if it has reached the slot that the sequencer named, and the marker exists. Otherwise it looks for a hole, and reads the **floor**. If the floor has passed the slot that it started from, an absent slot may be one that cleanup
   freed, and a present one a late write into the gap. It then loads the table again from the newest root.
4. The last slot is in the log if its term's marker still exists. Otherwise the next fence tells.
5. On S3 the probe may have seen that slot before its sequencer has. It waits until the sequencer, a later slot or a milestone confirms it.
   If the sequencer does not answer and the log stands still for a second, it deletes the marker instead.

A command that is given `--store` and may not write waits 1.2 s in the place of that delete. A sequencer gives no word while a slot has been in flight for a second.
If it finds neither a marker nor the next fence, it answers `busy`, unless a milestone confirms the last slot.
