# The bill for requests

## The problem

At the brief's own load, 5 commits and 1 plan a second on three coordinators, requests would cost $536 to $561 a month on Amazon's S3. The target is $350.
The relay now prices requests by the object that they were for, and leaves out the benchmark's own probe, which was $14 of those.

`bench job --profile amazon --files 1M --columns 12 --warm-up 40s --duration 60s --commit-rate 5 --plan-rate 1`, without large plans, auditors and merges.

| Dollars a month | Before | After | Change |
| --- | --- | --- | --- |
| PUTs of slots and their copies | 259 | 147 | A lone slot has no twin |
| GETs and HEADs | 191 | 94 | A moving log is followed without a proof |
| Listings of audits and pruning | 60 | 37 | A follower audits every 10 s; pruning waits for 32 objects or 5 quiet seconds |
| Milestones | 14 | 7 | No twin |
| Listings of the catalog, its notes and the roster | 20 | 13 | Notes are collected every 30 s, not 5 |
| Checkpoints | 3 | 3 | |
| **All** | **547** | **302** | |

The changes touch different objects, so each row is one change's own gain. Only the audits and the pruning share a row.

Each is one run, and the second was on overloaded cores, where fewer hedges are sent. A third, on nine cores of its own and after a tenure's records had been mirrored, came to **$329**: $159 for slots and copies, and $109 for reads, of which the mirror takes $20.
Commits took 132 ms at the median and 201 at p99 before, and 130 and 253 in the third run. The machine's load differed, so these say little about the 17 ms below.

## What bought nothing

Each coordinator followed the table four times a second, and did so by a whole read: four GETs and their hedges. That was half of all reads, and nobody waited for any of it.
Following needs only the sequencer's slots. The proof served to notice a takeover, a drop, damage or a silent store without a request, and a write asks the store all of that and more.
So the proof is left out while the log moves, and is back half a second after it stops. No answer rests on a state that was followed, then or now.

A follower's audit looked for notices and at the milestone every 2 s. Whoever leaves a notice also ends the term, which every read finds, and the sequencer makes the same looks every 2 s.

## The twin

[The calculation](slot-copies.md#the-twin-put) gives these for a commit at 5 a second.

| Twin | p50; p99, ms | The whole bill |
| --- | --- | --- |
| Always | 74; 133 | about $420 |
| **Always from 10 slots a second; else once the PUT is slow** | 91; 157 | $302 |
| Never | 92; 188 | about $290 |

With a twin for every slot, the PUTs alone take $259, and the seven looks of each commit and four of each plan $40 before any hedge. Audits and discovery would have to fit in the rest, and they are promised.
So a lone commit pays 17 ms at the median. A busy log keeps its twins: there slots are confirmed in order, one late slot holds up several commits, and 85 ms is a target.

The rate is that of each table. With one budget for all, 500 quiet tables would also have spent the twins of the one that is busy.
