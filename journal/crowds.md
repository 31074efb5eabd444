# Crowds of clients, and a hundred tables

All runs had six cores of one machine for coordinators, store and load together, beside other work. The load average was 20 to 200 on 32 cores, so
counts mean more than times. "Before" is 66d9283. Unless a number of runs is given, there was one.

## Where a client sends its requests

On 998 machines the sequencer's cores were the limit, and it still served an eighth of everything. Each of 3,000 writers committed every 6 s
to a random coordinator, mostly on a cold connection, and met a frozen one only by losing a second there.

| Question | Options | Choice and reason |
| --- | --- | --- |
| How a client learns whom to spare | the sequencer's address in replies; its processor load; its commits a second beside those of all tables | The last. An address need not match the client's URL. Load falls when clients leave, so they would swing back. Commits stay, and the share tells one busy table from a hundred that are spread evenly |
| How a quiet writer survives a freeze | hedge commits early; keep to one coordinator and ping it | Ping. A hedged commit has already missed 50 ms, and its copy meets the original at the sequencer. A ping also warms the next connection |
| When to hedge | after a second; after three times the usual wait, one request in ten | The second, with a floor of 50 ms for reads and 1 s for writes |

The rejected options were argued, not built, except those that are "before".

Four coordinators on a directory with 1M files, 900 writers with a commit every 6 s each, and 40 small plans a second. At second 56 a follower got `SIGSTOP`.
All JVMs had only the first compiler. Three runs each, alternately:

```sh
ledgerline bench drive --warm-up 45s --duration 25s --writers 900 --commit-rate 150 --plan-rate 40 --merges 0 --hour-rate 0 --day-rate 0 --audit-rate 0
```

| | before | after (954660e) |
| --- | --- | --- |
| commits due 3 to 7 s after the freeze, p99 | 3,263, 1,063, 1,064 ms | 28, 38, 13 ms |
| the same, 7 to 14 s | 1,063, 1,063, 1,055 ms | 21, 29, 18 ms |
| last request slower than 500 ms, after the freeze | at the end of the run | 1.6, 1.4, 1.7 s |
| longest commit in the first 3 s | 6,703, 1,065, 1,069 ms | 1,358, 1,347, 1,327 ms |
| longest plan in the first 3 s | 1,231, 1,023, 1,053 ms | 59, 68, 59 ms |
| connections at the sequencer | 2,069, 650, 1,584 | 23, 24, 23 |
| its processor time in 54 s | 69, 58, 66 s | 56, 51, 53 s |
| a follower's | 50, 36, 46 s | 47, 41, 44 s |

The first and third runs before were overloaded by their own cold start, and had half as many commits again answered as were due. The first had not recovered by the freeze.
Pings are not free: 900 writers sent about 550 a second, and by the second runs each cost a follower about 0.3 ms.

**3,000 writers did not fit these cores.** At 500 commits a second, both clients fell a minute behind (before: 137 a second; an early form of this one: 117).
So did both with 900 writers and both compilers. With 3,000 writers at 150 a second, waits were seconds, and the load generator took half of the processor time.
Those runs say nothing about failover, but two changes came from them.

- Each client's watchdog woke 20 times a second. It now does so only while a request is in flight.
- Seven plans failed in a starved client, whose pings timed out and ended replies that had begun. Now only a reply that a thread is waiting for is ended. That has a test, but the run was not repeated.

**A wrong guess: a new home can be drawn blind.** One commit lost a second 12 s after the freeze, when the first stays were ending. A writer now moves only once its next home has answered.

## Bursts, and a greedy client

One coordinator of 1 GiB on four cores, commits of 28 KB, three runs each. The greedy client kept 3,000 commits in flight, and two polite ones sent one at a time from another address.

| | before | after |
| --- | --- | --- |
| `busy` among four bursts of 3,000 commits | 381, 98, 198 | none |
| polite commits refused, same table | 6 of 20, 5 of 12, 13 of 19 | none; p50 244, 96, 139 ms |
| polite commits refused, another table | 19 of 32, 8 of 16, 11 of 21 | none; p50 11, 8, 11 ms |

**The fair queue came too late.** Bodies were read before it, into one budget, which the greedy client filled. Now, once a quarter of that is used, a body stays in its socket until its turn.
The first form decided when the headers came, and failed its test whenever they all came before the bodies. Under TLS a waiting socket holds 34 KiB, so smaller bodies are still read at once, and a burst can still get `busy`.

## Heap that nothing counted

| live bytes, from heap histograms with 3,000 connections | before | after |
| --- | --- | --- |
| an idle connection | 3,438 | 3,451 |
| more for a waiting request | 3,193 | 3,254 |
| the same with a body | 19,953 | 7,774 |

So 25,000 connections could have held 590 MB of a 696 MiB heap. That is arithmetic: no run of the old code ran out of memory, since 10,000 connections were the most that this machine allowed, and the cache was nearly empty.
Jetty cannot be made to give its buffer back, so it is 4 KiB until an upload has a place. An upload of 1M files took 2.5 to 4.0 s, and 2.9 to 4.5 s before.
Requests in flight are also limited, by route. Charging them to the budget for bodies would have let one flood refuse everyone again.

Commits, plans, splits and waits for changes, all sent at once, peaked at 221 MiB of 256 with 4,100 connections, 408 of 512 with 9,400, and 818 of 1,024 with 9,900.
With 21,000 clients trying to connect, the peak was 883 of 1,024. The cache was nearly empty in these runs too.

## Idle workers

A thousand asked three coordinators for leases, on 100 tables, with one merge open whose tasks were taken. Every poll at a follower went to the sequencer:
834 calls a second, and a p99 of 1,215 ms for a poll. With one poll asking for all (16e40a6) it was 3 calls and 152 ms, and the same 40 leases were given.

## A hundred tables on S3

Three coordinators of 1 GiB, MinIO behind a relay that adds 10 ms, and 100 requests a second over all tables, four in five of them commits. Then one coordinator was frozen.
The later columns also include other changes to following and takeover, so not all of the gain is due to the rounds.

| | before, two runs | several tables at once, two runs | and followed by their commits (8951db1) |
| --- | --- | --- | --- |
| store requests a second, idle | 177, 185 | 54 | 59 |
| reads of the store a second, under load | 615, 564 | 630, 634 | 124 |
| commits, p50 | 26 to 37 ms | **46 to 63 ms** | 24 to 26 ms |
| commits due 3 to 10 s after the freeze, p99 | 1,143 ms | 81 ms | 34 ms |
| the frozen one's 33 tables taken over, with no load | 25 after 36 s | all after 5.5 s | |

**More threads alone made it worse**: they followed every table four times a second, which one thread had been too slow to do. At 256 MiB the last form peaked at 213 MiB, with no request refused.

## Splits

Sixteen readers fetched a plan of 10M files in 101 splits from four coordinators, after a newer commit. With no fault it took 3.1 s, with one coordinator killed a third of the way in 3.2 s,
and with a second one frozen 2.6 s. The longest split took 1.6 s. Each time the count and a hash of the paths matched the whole plan at that version. Nothing had to be changed.
