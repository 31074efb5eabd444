# Overload: which request goes next

## The problem

A lane served its queue in order and refused after 10 s. Under three times its capacity, with clients that give up after 2 s, every request
reached its turn after its client had gone. The coordinator worked flat out and answered nobody, and went on doing so for seconds after the load fell.
The aim was 90% of capacity answered in time, and normal service a second after the overload.

## How it was measured

Besides `bench overload`, a throwaway script sent plain HTTP with Poisson arrivals, closed each connection after 2 s and never retried. It measured the capacity in
a closed loop, then sent half of it for 3 s, three times it for 12 s, and half again. Its plans return 121 files with 40 columns of statistics. Its commits add 10 such files.
Every figure is one run, on reserved cores of a machine that was otherwise very busy, with other runs on neighbouring cores. The capacity itself moved by a tenth or more within a run, which is why some shares exceed 100%.

## The rivals

Plans, 1 GiB, two cores, a directory. All but the first drop a request whose client has gone.

| Discipline | In time, of capacity, last 8 s | Their median | Median in the three seconds after the end |
| --- | --- | --- | --- |
| In order, as before | 0% | | nothing in time for all 5 s watched |
| In order | 0% | | 1,638, 1,212, 263 ms |
| In order, refusing after 1 s | 104% | 1,331 ms | 990, 187, 20 ms |
| Newest first | 113% | 279 ms | 254, 150, 18 ms |
| **Newest first, refusing after 1 s** | 115% | 302 ms | 132, 30, 17 ms |

Dropping those who have gone gains nothing by itself: the next in line has a few milliseconds of patience left, and goes while it runs. Either of the other two
changes restores the throughput. Together they also recover in a second. With commits, newest first without refusals still had a median of 732 ms five seconds after the end.

Clients take turns, so a thousand clients with one request each are served in order whatever the discipline. There the refusals do the work alone: from 1,000 addresses, 90% was in time, with a median of 1,231 ms.

Refusing after 250 ms was no better than after 1 s (commits: 67% and 84%, of capacities that were measured as 1,418 and 1,196 a second).

## When to switch

The usual rule (CoDel with adaptive LIFO) switches when the queue has not been empty for 100 ms. It was built, and compared on two loads whose clients never give up. These ran on shared cores.

| Rule | A burst of 3 s of work | A closed loop with a wait of 1.2 s |
| --- | --- | --- |
| The queue has stood for 100 ms | 136 of 284 refused | 1,055 refused, 1,032 served |
| **Three requests were lost within 2 s** | none refused; in order to within 34 places | none refused |

So the lane waits for evidence that its clients are less patient than its queue is long. That costs the first two or three seconds of an overload, in which requests are still answered in time, but slowly.
The exit needs a rule of its own, because patient clients repeat what is refused, and would keep the lane refusing for ever. It ends when fewer than a third of the requests are lost.

A client is looked at only at its turn, and only after half a second of waiting. That is one system call for requests that are late anyway, and none otherwise.
A look takes bytes from the socket, so a commit whose body waits there is looked at once the body has been read.

## Wrong guesses

**"Older versions are kinds like any other."** Each set of columns at an older version was a kind with a place of its own, and each held it for a replay. At 256 MiB on the distant store there are seven places
for a table, and 24 small plans a second were in time. With one kind for all older versions it was 138. Replays became quicker in the same step, so that gain is not this change's alone.

**"Fairness between kinds costs nothing."** On a directory, 967 of 1,450 plans a second were in time. Kinds took turns and held equal shares, so the two dearer classes, which have several kinds each,
got 77% of the answers. A client's requests now go by arrival, and a kind that keeps finishing within 150 ms may hold half of the lane whatever is free. The four classes now wait equally long in a closed loop, where their medians were 25 to 585 ms, and 1,106 of 1,270 were in time. The lower capacity is one run each, so it may be noise or a cost of the change.

**"The capacity is one number."** The first run on the distant store showed 305 of 797 a second. But 797 was measured without commits and the overload had 48 a second, beside which a plan took about twice the processor time. Like for like it was 738.

**Commits that wait without a thread** could fill the memory for bodies, so that part of a burst was refused at its turn. A test caught that. They now leave a quarter. The slow ones go back into the lane ahead of new commits, which holds the backlog where it can be shed.

## The client

A lane that serves the newest first takes a repeat for a new request, and answers a hedge quickly, which the client took as a sign of room. Repeats and hedges to a coordinator that has just refused
now share the budget of one in ten. A client with nothing in flight there repeats as before. A test counts the repeats; the gain of this change alone was not timed.

## Results

Four cores, except where noted. `bench` used 3M files and no other load. Only its two runs on a directory came after kinds stopped taking turns. Every answer that it checked was right. In the runs of commits on the distant store at 1 GiB, none of 24,067 refused commits was in the table, and all 35,401 acknowledged ones were.

| Load | Capacity a second | In time | A second after the end |
| --- | --- | --- | --- |
| `bench`, plans, distant, 1 GiB | 797 | 93% | p99 62 ms, as before |
| `bench`, plans, distant, 256 MiB, beside 47 commits and 12 other plans a second | 184 without those | 75% | p99 102 ms; 75 before |
| `bench`, plans, directory, 1 GiB | 1,270 | 87% | p99 15 ms; 17 before |
| `bench`, plans, directory, 256 MiB | 880 | 88% | p99 50 ms, then 22; 25 before |
| Plain plans, directory, 256 MiB, two cores | 76 | 78% | median 40 ms; 33 before |
| Plain commits, distant, 1 GiB | 997 | 88% | median 282 ms, then 86; 80 before |
| Plain commits, distant, 256 MiB | 562 | 103% | median 76 ms |
| Plain commits, directory, 1 GiB, two cores | 1,196 | 82% | median 203 ms, then 9 |
| Plain commits, directory, 256 MiB, two cores | 953 | 76% | median 12 ms |

Plans on a directory miss the aim by a little. Two are refused for each that is served, and the load generator opens a connection for each that it gives up. The cost of that was not profiled.

Commits miss the aim where the processor is their limit. Two are refused for each that is served, and a refused body of 30 KB must still be read. On two cores, the network threads went from 0.05 to 0.27 of a core,
and the collector's from 0.13 to 0.43. Reading refused bodies in larger pieces might save a part of the first. It was not tried, since every stalled connection would hold the larger buffer.
Why the plain plans at 256 MiB left a fifth of their cores idle is not known.

## Commits in a cluster

A commit gives its place up while it waits for the log. So the lane admitted all that came, and the queue formed behind it: at the sequencer, parsed, in order, and out of reach of all the above.
With 1,200 commits due a second, 3,310 landed after their clients had left, and none was in time for 16 s.

| Option | Verdict |
| --- | --- |
| Shed in the sequencer's `peers` lane | No. By then a commit has been parsed, looked up and sent, and only its receiver sees its client leave |
| A fixed number under way | No. 3,000 a second on a distant store need 400, which a sequencer that makes 130 a second takes 3 s over |
| None begins while the oldest is late | No. It floods and stops in turn, and one stuck write stops all |
| **As many under way as have finished in the last 0.3 s and two slots, plus 16** | Built, as `WriteWindow`. It needs no figure for the capacity, and no word from the sequencer |

Only the last was built. The bound holds once a write is late, so that a burst on an idle table still shares its slots. It also bounds what each follower can queue at the sequencer.

Its first form (`a761e876`) went by the mean time of a slot. On a starved core that was 500 to 1,200 ms, mostly waiting for the core, so the window grew with the overload and half of the commits were too late. It goes by the quickest now.
It also let the whole queue in whenever an overload had ended for a moment, so the bound stays for 10 s after one.

The window cannot tell a queue from a sequencer that is slow over each commit. After a freeze, a starved successor took 1.1 s for each, and the floor of 16 left each coordinator 45 commits a second.
So the floor is 128 until clients give up. That came after the runs below, and is not timed. It should cost more late commits in an overload's first seconds, and does not help once the lane counts as overloaded.

`Ledgerline-Timeout-Ms` goes with a commit to its sequencer, and a write whose client has left is not repeated after a takeover. A call of its own also carries its client and its class of calls to the store. A batch does not: its commits took their turns where they arrived.

Every figure is one run on a directory, with 12 columns, on a host that took 15 to 30% of the processor time. Every answer was right.

| Code | Coordinators × cores | Due; capacity | In time, a second | Landed too late | All in time again after |
| --- | --- | --- | --- | --- | --- |
| before | 2 × 2 | 1,200; not measured | 38 | 3,310 | 7 s |
| the window's first form, and the [client's changes](client-failover.md#no-probes-between-requests) | 2 × 2 | the same | 386 | 377 | at once |
| the same, with batches | 2 × 2 | the same | 166; the load generator was up to 6 s late | 1,461 | at once |
| the second form | 3 × 1 | 540; 437 | 153 | 164 | at once |
| the same, better warmed | 2 × 1 | 770; 290 | 242, and 296 after the first 5 s | 140 | 1 s |

**The aim of 90% is missed**: 83% in the last run, and 35% in the one before, where compilers took a third of the processor and the capacity was measured a minute later. Refusing and reading bodies took 3 to 4% there.
The loss is in the first five seconds, in which the queue fills, clients open connections, and code that has never refused is compiled again. The window and the client's changes were not timed apart.
The bench had hidden part of this: a writer waited for its last commit, which lowered the load. It no longer does in an overload.

On a quiet host, and with [later changes](working-a-backlog-off.md#results), it was 91%.

Plans were not changed. They miss the aim too, on one core: 51 of a capacity of 89 were in time with 638 due, and 185 of 337 with 484 due.
In the second run only 17 a second were started or waiting when their clients left, and the rest were refused. But a plan took three times as long at the core as in the later run for the capacity, and the rate rose to the end.
So the compilers are suspected. That was not profiled.

## The details as built

Each kind of work has a lane: a fixed number of places and a bounded queue, both sized from `--memory`. A request
that waits, or whose client is slow, holds no thread. Tables take turns in a queue, and so do a table's clients. A full
queue refuses whoever has the most in it. No table can keep the others out of a lane: while one holds all places of a small
lane, another gets one more. No one shape of condition can take more than half of `reads`.

| Lane | Work | Longest wait |
| --- | --- | --- |
| `reads` | small plans and look-ups | 10 s |
| `commits` | writes of up to 512 KiB, and handles | 10 s |
| `peers` | writes passed on by other coordinators | 10 s |
| `followers` | other coordinators' questions for the end of a log | 10 s |
| `loans`, `fills` | their reads of this coordinator's disk, for requests and for background work | 10 s |
| `tasks` | merge tasks, checks of their handles, splits of plans, and Iceberg's requests | 60 s |
| `streams` | replies past 2 MiB (less with little memory), and reads that found no memory at first | 60 s |
| `uploads` | larger bodies of actions; in a burst, all over 64 KiB | 60 s |
| `heavy` | opening and committing merges, splitting, restores, very long conditions | 60 s |
| `upkeep` | checkpoints, verification and vacuum on request | 60 s |

A request is dropped unstarted if, by its turn, its `Ledgerline-Timeout-Ms` has passed, or it has waited half a second
and its client has closed the connection. A lane serves each client's requests in order for as long as nobody gives up, so a burst costs only time.
Once three requests within two seconds have been dropped or refused, the lane is overloaded, and `ledgerline_lane_overloaded` is 1.
It then serves each client's newest request first, and `reads` and `commits` refuse what has waited 1 s. This ends when the queue is empty,
or when two seconds pass in which the lane starts more than two requests for each that it loses.

In a burst, bodies of actions wait in their sockets until their turn, so a greedy client cannot fill the memory that others' commits need.

A client gets 60 s for each 64 KiB that it sends or reads. When others wait for its place or its buffer, it gets 2 s.
Then its connection is closed: an upload has written nothing, and a plan lacks its end line. Its place goes to the
newest request in the queue, since those that came with it may be stalled too.

A coordinator takes about 4,000 connections at 256 MiB and 25,000 at 1 GiB, half as many with TLS, and at most half of
`ulimit -n`. At the limit it closes idle ones. It holds 1,500 requests at once at 256 MiB and 8,900 at 1 GiB, at most three quarters of them
on one route, and answers `busy` beyond that. On S3 these figures are a tenth to a quarter lower. Those that wait for changes count too, until their clients disconnect. `/health`, `/metrics` and pings pass through no lane.

Idle workers cost a sequencer little, since another coordinator asks it for tasks at most ten times a second while it has none.
