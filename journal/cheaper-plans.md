# Cheaper small plans, and shorter pauses

## The problem

A coordinator answered 2,292 small plans a second where 3,000 were wanted, lost half of those in an overload, and had no slack in the main job's p99.
In a profile at 60M files, a plan took 1.6 ms: 17% to unpack and print entries, 15% to send them, 10% to read leaves, 8% for the proof, 7% to copy entries out of leaves, and 5% for SQL.

All figures are from a busy shared machine, and are single runs unless two are given. The table had 50M files of five columns in memory, and the load generator three cores.
Every answer that `bench` checked was right.

## What was kept

- A search keeps a leaf's entries whole, and they are unpacked straight from there.
- On a directory a read is proven after its work, so a proof that another read began meanwhile serves it too.
- A chunk's buffers go to the next plan, recently dead rows are found through a table of containers, and short doubles are printed without a string.
- Objects are tenured after one collection, and a coordinator of 1 GiB has huge pages. Both had been [taken out before](a-merges-results.md#the-jvm): one for its cost to a long queue, the other for pauses in the load generator, which does not get them now.

| | before | after | target |
| --- | --- | --- | --- |
| Small plans a second, uniform keys, alternately | 2,156; 2,027 | 2,328; 2,321 | 3,000 |
| Processor ms, request by request in turn: the mix | 1.35 | 1.20 | |
| …one id | 0.86 | 0.75 | |
| …a day as compact Arrow | 773 | 717 | |
| …one id with statistics, at 6M files of 40 columns, warm-up included | 5.6 | 5.5 | |

Huge pages alone gave 6 to 9%. The leaves and the proof together gave 4 to 6%, where the profile had promised 11. The others were not timed alone.
The JVM's usual limits on inlining gave 2%, and were left out since they slow the start. Half of a scattered file's statistics is its ten reads, and printing only 15%.

## Pauses

Most slow plans of the main job fall in the merge, or meet a collection. That copied 30 MB, of which 6 to 9 were new. In 36 s with a merge of 2M files:

| | mean pause, ms | worst class, p99 | merge, s |
| --- | --- | --- | --- |
| Earlier flags | 12.3 | 30.9 | 5.4 |
| **Early tenuring, huge pages** | 7.9 | 26.0 | 5.6 |
| …and the compiler at a lower priority | 6.5 | 24.0 | 4.8 |

The last was not kept, since on a loaded host it might leave a coordinator interpreting. That was not tried.

Beside 20,000 other tables, one coordinator on cores of its own had p99s of 26.5 ms for plans and 12.3 for commits, without a merge. The [earlier 186 and 121](many-tables.md) were on shared cores.
Its pauses took 12 to 20 ms, and background work a third of a core. With the new flags, at 6M files, the p99s were 24.1 and 17.7, and pauses still took 15 ms.
Beside six costly clients, at 6M files, the plans' p99 was 18.1 ms. That run was cut off before its answers were checked.

## Overload

The guess was that reads held their threads through the proof. On a directory the profile showed otherwise: 3,480 requests waited to be refused, each with its connection, and the collector took 16% of the time.
An overloaded lane of reads now keeps eight for each place, and the collector takes 3%.

On two cores, three times a capacity of 921 plans a second left 729 in time over 8 s, or 79%. The second second had 153, and the seventh 832: the queue still fills before the first losses show an overload.
The old build answered 700 of a smaller load, but its capacity had been measured as 619 while the machine was at its busiest. So these runs do not say what the change gained.

## What failed: reading only a leaf's bounds

Half of the time for a list of 1,000 ids is reading leaves, and few of them hold a match. In "Unpack entries straight from leaves, and screen a long list's leaves", a branch has a checksum of each leaf's bounds,
which are about a fifth of it, and a search reads those first. A list then took **157 ms, against 121**, so that part was taken out again.

The guess had been that a read costs by its bytes. The short reads still took half of the search, so it seems to cost by the call, and neighbouring leaves no longer shared one.
Reaching 50 ms needs fewer reads, as from a map in each branch of where its leaves have values. That was not built.
