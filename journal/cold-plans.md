# No waiting for the store under a plan's permit

Four plans compute at once, each with a permit, and their jobs share four pool threads. A plan that lacked a block or a bitmap waited for the store with both.
So four cold plans made every warm one sit out the permit's patience, 250 ms for each of its two steps.

| option | why, or why not |
| --- | --- |
| Fetch everything before taking the permit | which blocks and bitmaps a plan needs is known only as it prunes |
| Throw at the first miss, fetch outside, and begin again | every reader must be safe to abandon, and one that reads a range that the disk has no room for never gets further |
| Run plans that look cold on other threads | a guess, and each miss that it overlooks holds a permit again |
| Give the permit up for the wait and queue for it again | a plan's threads wait at different times, so the permit would need a count of them |
| **Give it up at the first wait, for the rest of that step** | Chosen. The scheduler, and the three places that wait for another thread's read, announce the wait |

A pool thread that is about to wait starts another in its place, and ends with its job. An urgent loop also gets one more helper, so the waits of one plan overlap.
At most eight threads for each core are displaced, since each has a stack and buffers. Beyond that a job keeps its core. A warm plan then runs on its own thread alone, but does not wait.
The price is that cold plans compute without a permit for the rest of a step, bounded only by admission.

One coordinator on the distant store, with 1M files and 300 MiB of disk. Five clients ask for plans with statistics, which keep missing the disk, and one asks for warm small plans. One run of 20 s each:

| | warm plans answered | their p50 | p90 | worst | p50 of the wait for permits | cold plans' p50 |
| --- | --- | --- | --- | --- | --- | --- |
| before | 44 | 510 ms | 515 | 523 | 500 | 6.5 s |
| this change alone | 557 | 35 | 49 | 157 | 0 | 6.7 s |

A directory's reads announce nothing, so a plan still waits for a slow disk with its permit.
