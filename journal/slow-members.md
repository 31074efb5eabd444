# Slow members

**The problem.** [At 600M files](ten-times-the-user.md) nearly every plan and commit borrows from other members, and three of sixteen lost 30 to 63% of their cores to their hosts.
The slowest 1% of plans spent 231 ms in "retries", and the slowest commits 197 ms on the local disk. A merge's commit waited 8.8 s for members.

## Why clients kept using a slow member

This is from reading the code. "Retries" is the time until the hedge that won. A client hedges a read after three times its usual wait, which there is about 240 ms.
It then avoids the loser for twice the time that it lost, and trusts it again after any probe that takes under half a second. So it was back within a second or two.
A writer that commits every six seconds learns nothing at all, and keeps its home for minutes.

A coordinator could already ask to be avoided, but only if its own 20 ms timer was more than 20 ms late for 70% of the time. A host that takes cores in shorter slices goes unnoticed.

## The design

| Question | Chosen | Not chosen, and not built |
| --- | --- | --- |
| Who finds a member slow | The others. Each times its greetings and urgent loans, and names in its report those that take twice the median member's time and 3 ms more | Each client, which has too few requests. A finer timer or the kernel's count of stolen time, which see one cause each |
| What follows | A member that most others name stops being ready, as one that stands still did. Clients, loans, compactions and takeovers already prefer the ready | A ranking of its own for each of them |
| How it is bounded | Each names at most one member in four, so none of three. Times are only compared with each other, so an overload makes none stand out. A reply counts as 50 ms at most | A fixed limit in milliseconds |
| How it ends | 15 s after it was last found slow | At once: a member without load is quick, and would get its load straight back |
| When the second holder is asked | After 1.25 times the median of rounds of that size, and 3 ms. It was 12 ms, and 20 more for each mebibyte | A time for each lender, which would wait longest for the slowest |
| How many such hedges | 5% of the answers and 40 a second, by the store's kind of budget. They were unbounded | |
| When the store is asked | After 100 ms, as before. That is about what the slowest of a few GETs takes | |

A busy sequencer can be found slow too, and is then spared. The price of a wrong verdict is that member's share of the capacity for 15 s. `ledgerline_member_reply_seconds` gives each member's time as the others see it.

## On one machine

Twelve coordinators on two cores each, with `--spill-cap 1100MiB`, 20M files with 12 columns, the distant store, 200 small plans and 250 commits a second.
Seconds 45 to 60 are calm, and `--fault starve:follower@60` then stops one member for 20 ms in 30. The three builds ran in turn, three times. All small plans together, in ms:

| Build | Round | Mean wait for members: calm; starved | Plans' p99: calm; starved | Commits' p99: calm; starved |
| --- | --- | --- | --- | --- |
| Before | 1 | 40; 8.0 | 10,370; 169 | 17,528; 3,358 |
| | 2 | 108; 98 | 73,753; 57,092 | 104,062; 91,988 |
| | 3 | 1.9; **5.4** | 78; 81 | 184; 174 |
| The learnt hedge alone | 1 | 1.9; **3.4** | 65; 90 | 167; 202 |
| | 2 | 136; 159 | 27,330; 10,689 | 56,295; 42,532 |
| | 3 | 1.9; **2.9** | 74; 82 | 176; 190 |
| And the verdict, and the slices below | 1 | 2.0; **1.8** | 68; 67 | 165; 170 |
| | 2 | 14; 5.4 | 390; 208 | 38,927; 28,272 |
| | 3 | 2.1; **1.9** | 64; 72 | 167; 179 |

- Four of the nine runs had not worked off the backlog of their cold start, and compare nothing. In round 2 the machine's own host took up to 28% of the cores that the store and the load ran on. The cause in round 1 is not known.
  No wrong answer was reported, but the old build's second run printed no verdict on its answers.
- In the other five, the starved member added 3.5 ms to the mean wait for members before, 1 to 1.5 with the hedge, and nothing with the verdict. The old build has only one such run.
- **The tail of the run at 600M files was not reproduced.** Even the old build's p99 hardly moved, so the gain in the p99 is within the noise. Here a loan takes a tenth of the time that it took there.
- In both clean runs of the last build, one member was also found slow for 28 and 44 s of the warm-up. It was probably the sequencer.

## A commit's scattered paths

One commit in a hundred removes 450 files that arrived together. Their names are random, so in a large table each lies in a part of its own. Finding one reads a footer, a filter, two indexes, a dictionary and a page.
Only the requests to other members were made together. Now up to eight slices of the paths locate and search side by side, and share the round of requests in between.
They use the threads that page in a plan's rows if the disk has been slow, and otherwise the cores.

450 random paths in one run of 8M rows on the local disk, with nothing decoded in memory, on a busy machine. Old and new took turns; least, median and most in ms:

| Page cache | Searches of each | One slice | Eight |
| --- | --- | --- | --- |
| Dropped before each search | 9 | 107; 162; 209 | 28; 35; 42 |
| Warm | 100 | 5.4; 7.0; 15 | 5.5; 8.1; 16 |

With a warm cache it gained nothing there, where the cores were taken.

## A merge's commit

When merges crowd a table, their results are folded into large runs, of which a member keeps only its share. The commit's pass over them borrowed the rest in turn. Its reads begin small and double, and begin again after each segment's statistics.
The paths are now fetched first, a mebibyte a round and all runs side by side. For a result of 200,000 files without statistics among eight members, that took 8 requests for 18. It was not timed.

## Left as it was

- Clients hedge after three times their usual wait. Twice would shorten the tail that remains, and cost more hedges on every cluster.
- A merge's plan finds its tasks' exact bounds by binary searches, whose pages it borrows in turn.
