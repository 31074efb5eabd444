# A plan's fixed cost, and turns by cost

Figures are single runs on four cores of a shared machine, with 6M files in a directory in memory, unless stated. The load generator had only three cores. Repeats differed by a fifth or more.

## The fixed cost

A profile of 2,000 small plans a second, beside 50 commits, gave about 0.28 ms to HTTP and thread hand-offs, 0.15 to the proof of freshness and 0.1 to SQL. The aim for everything was 0.3.

| Change | What it was worth, by profile |
| --- | --- |
| The thread that reads a request answers it, if its lane has a place | Two wake-ups, about 5% |
| A small plan gets helpers only after a millisecond | The pool's waking was 4% |
| Inline runs keep their decoded intervals, and a plan tests those first | The whole tail now takes 2% |
| A table's leaves are listed once; the tokeniser's end has no stack trace; reply blocks are used again | About 1% each for the first two |

Two coordinators took that load in alternating spells of two seconds, on 2M files. A plan of no files went from 0.71 to 0.56 ms of processor time, and one id from 1.00 to 0.52. That includes the new index and proof,
and the changes were not timed singly. The aim is missed. What is left is mostly Jetty, system calls and JSqlParser.

Merging the tail into one run was the first plan. It would rewrite 120 streams for each commit, where a plan needs one or two. Huge pages gained nothing (0.59 against 0.56 ms).
A pause goal of 8 ms with earlier tenuring and compiling gave no better p99, so the launcher's flags stay.

## Turns

Plans had permits, commits had turns, and background work slept while either was in flight. A plan counted as urgent by its number of files, so a list of 1,000 ids was urgent for its whole life.
Now one scheduler goes by processor time. Past 8 ms work is costly, and costly work leaves a core free while cheap work keeps coming. Lower thread priorities were rejected without a trial: a thread
cannot raise its own again, and passes it on to those that it starts.

| Small plans' p99, worst class | ms |
| --- | --- |
| No costly clients | 16.7 |
| Six costly clients, first form | 43.7 |
| …with long lists and many statistics costly from the start, no helpers on busy cores, and room kept for a small plan's leaves | 18.2 |

The plans that suffered were those of 6,000 files. By reading, costly plans had taken the memory for their list of leaves, so each file was read from its run.
Logging every slice over 6 ms showed that index builds yielded every 17 to 80 ms, and that checks of a merge's results ran outside the scheduler.

With uniform keys and 50 commits a second, a coordinator answered 4,214 plans a second. Plans are smaller here than at 60M files, where it answered 2,100.

## What is still missed

- **The seconds after a merge.** At 500 plans a second the p99 is about 5 ms in most seconds, but 270 to 420 ms in the four after a merge of 2M files commits. The wait is for turns, while every plan visits 300 new runs and compaction has half of the cores.
- **The merge itself** takes 10 s at 60M files, and took 5.4 to 7.4. A task computes for 85 ms, so 300 of them need 8.5 s on the three cores that costly work gets. Of the work on a result, 56% checks it and 44% indexes it. [That cost has since been cut](a-merges-results.md).
- **Overload.** On one core with a capacity of 1,027 plans a second, three times that left 721 and 625 a second answered in time, and 308 under a profiler. With two pools of threads, as before, it was 556. Requests wait before they reach a lane, and the compiler and collector took half of the core. Four cores were not tried. Later, on two cores and 30M files, 716 of 1,511 a second were in time over ten seconds: 196 in the third second, rising to 1,507 in the last. Why it takes so long was not traced.
- **The distant store.** With one coordinator and 100 tasks, the slowest queued for 1.2 s. Each holds one of eight places while it waits for the store and the proof, 450 ms on average.

## Memory

A coordinator of 256 MiB peaked at 255. The first suspect was the single pool of threads. It was the archive of classes, which is all resident, and had grown from 34 to 54 MB by taking in the S3 client.
With an archive for each kind of store the peak was 233.

## Places for reads on an object store

A plan keeps its place while it waits for its proof. With 120 clients on the distant store and 2M files, plans queued for 107 ms and waited 43 for the proof, and a coordinator answered 784 a second.
With twice the places it answered 990, on a machine that had become much busier. Saturated so during a merge, and with all its heap touched, it peaked at 955 MiB. The threads take about 20 MiB, so the launcher now gives such a heap 28 less. Waiting without a thread would lift the limit, and is not built.
