# Losing the sequencer at peak

The aim: the targets hold again within 3 s, and no plan waits for over 1 s. The second is still missed.

## Where the time went

On the distant store, a frozen sequencer cost plans 2.2 s and a killed one 3.3 s. By the code, each follower first waited 0.6 s for its question and 1 s for a ping. It then read the log, slept
250 ms, read it again, and read it twice more in its takeover, while every waiting write read it too and the other follower raced for the same fence. That is about 20 reads and 5 writes in turn.
Even after a clean resignation, the next term began 1.2 s after the signal.

| Option | Verdict |
| --- | --- |
| A shorter fixed timeout | No. At 256 MiB, full collections take up to 0.9 s |
| Patience of twice a peer's longest recent silence, from 0.3 to 1 s | Built |
| A second member's word in the place of the wait for a quiet log | Built. The old rules stay for two coordinators, and for one that reaches nobody |
| One heir, for whose answer the others wait, and then read just its fence | Built. It also spreads a dead member's tables, and passes over one that is not ready |
| The heir skips the first reading, and records its milestone while it already answers reads | Built |
| Creating the new marker beside deleting the old | Would save 55 ms. A full store would then end a term that nobody can follow |
| Asking for notices and the roll beside the reading | Would save 90 ms, but misses a slot that is lost in between |
| The heir repeats a merge's look-ups all along | Not built. It only fetches the removes that they read |

## Results

`bench job --profile distant --files 2M`, three coordinators, MinIO and the load on seven shared cores of a busy machine. One run each; the new one was before the milestone
moved. The last column is a later build with three cores for each coordinator, at a load average of 110, where MinIO's own p99 was 60 to 100 ms and the targets were missed between the faults too. Slowest plan and commit, in seconds:

| Fault | Before | With an heir | Later |
| --- | --- | --- | --- |
| Sequencer frozen | 2.2, 3.1 | 1.4, 1.6 | 1.5, 2.0 |
| …mute | 2.2, 2.7 | 1.3, 1.9 | 1.1, 2.1 |
| …deaf | | | 1.3, 2.0 |
| …killed during the merge | 3.3, 4.4 | 1.4, 1.5 | 1.7, 1.8 |
| …sent SIGTERM | 1.0, 1.2 | 0.6, 1.2 | 0.5, 0.7 |
| A follower at a tenth of its speed | 0.19, 0.17; 31 plans late | 0.07, 0.15; none late | |

The changes were not timed one by one. Three takeovers on an overloaded machine were traced, in ms:

| Second opinion | New marker | Old marker | Reading | Roll call and notices | Fence | Milestone | A follower's catching up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30 to 110 | 50 to 130 | 55 | 130 to 210 | 90 to 160 | 70 to 90 | 90 to 180 | 130 to 170 |

With 0.3 s to notice, that leaves no room under a second, and a handover cannot go unnoticed: commits stand still from the old marker's end to the milestone.
Only a change of the protocol would help, such as a leaving sequencer that writes its heir's fence as its own last slot.

The slowest plans of a freeze had another cause. They had gone to the frozen coordinator, and were never hedged, because all plans were slow and had used up the budget. They left
when the client's probe failed, after 1.3 s. A request at a silent coordinator is now hedged regardless, once another has been heard 0.6 s later.

A slow follower answered each of the client's probes within the half second that counts as prompt, and so kept its share. It now notices its own late timer, and asks to be avoided.
That sees quotas, swapping and collections. It would not see a process that is only short of cores.

## At 60M files

Six columns, four cores for each coordinator, 50 s of warm-up from empty disks, on a 32-core machine whose host was short of processor time. One run of each fault, with every answer right, and none of the old code.
Between 10 and 40% of the plans were late in the 5 s before each fault, so "met again" cannot be judged. The last column is when most commits were in time again.

| Fault | Slowest plan, s | Slowest commit, s | Commits back, s |
| --- | --- | --- | --- |
| Sequencer frozen | 1.1 | 1.5 | 2 |
| …killed during the merge | 0.9 | 2.0 | 1 |
| …mute during the merge | 1.5 | 1.6 | 2 |
| …deaf, while another refilled its disk | 1.4 | 2.2 | 3 |
| Follower killed | 0.17 | 0.24 | 0 |
| Follower slowed | 0.32 | 1.0 | 2 |

From missing the sequencer to the next term took 0.33 to 0.64 s. With sixteen coordinators and 500 commits a second, the heir was itself missed half a second later, under its backlog, and the table changed hands four times in 17 s.
So for 5 s after a failover only the old, slower rules apply. That was not run again at that size.

## Every disk lost

`bench start-up` on the distant store at 2M files reaches `/health` in 1.8 s and its first plan in 4.7 to 4.9 s. A trace showed one probe of about 300 ms after another, since a new process waited 5 s before it looked for a sequencer.
Looking at once gives 4.2 s (two runs each, alternately). The check of the store and the loading of the log still take 1.3 s side by side, with pauses of 0.2 to 0.3 s that look like first decoding.

## Not measured

Each follower takes the whole log from the sequencer, [3.5 MB a second at 500 commits](following.md). Fifteen would take 0.4 Gbit/s, and 1.7 at 2,000 commits, so no relays were built.
A run of sixteen coordinators on one overloaded machine fell 45 s behind, and mixed the log's bytes with the cache's. It shows nothing either way.

## Two mistakes of the simulation

New timing reshuffled the seeds. In one, a power cut took back a slot that a process with S3's rules had already read. S3 shows nothing before it is durable, and now the simulated one does not either.
In the other, the auditor waited two seconds on a clock of its own, and was blamed for finding a version expired.

## An heir that fails too

The others waited for an heir as long as it answered pings. With its first write held back, no commit passed for 6.5 s. An heir now reports itself stuck after 400 ms, and the member that asked it takes the table.
When the heir was cut off instead, its term got a fresh patience, and took up to 4.8 s to end. The wait for the heir now counts towards that, and its fence is read at once.
Four runs on free cores then took 2.4, 2.4, 2.5 and just over 3.0 s, and four on starved cores 4.2 to 7.6 s.
