# The load's tools at 600M files

The first run on 998 machines ([scale.md](scale.md)) could be checked only by editing its histories, and repeated only by deleting files from the store's disks.
All figures here are from six cores of a machine with a load average of 50 to 200, so CPU times say more than waits.

**Commits that gave up are repeated with their keys.** Reading the log's history afterwards would tell versions too, but needs each commit to name itself there.
A repeat is what the docs tell a writer to do, and it tests the key as well: a commit that landed twice leaves a version without an owner.
The price is that one which had not landed does so then, after the measured time.

**Two ways to run again.** Continuing keeps the coordinators warm, which matters most, but a lost history ends the chain. So there is also a rewind, from a list of names that
`synth` stores. Working the list out from the log would serve older tables, but would have to know every kind of object. Rewinding 1,268 objects on MinIO took 3.9 s with the JVM's start.
A fixed stride of commit numbers for each run would have spared `--after` its file, but leaves hours without files, in which plans of recent minutes find nothing.

**Small plans were not small at 600M.** Files came at 347 a second and covered 30 s on average, so one instant of `event_time` matched 10,400, beside 6,000 without statistics.
Naming the day too would have ruled most of the latter out, but they are the scattered reads that make these plans hard. So files cover less time and the ranges shrink.
In 300 plans of each class, after 150,000 commits: needle 5,990 to 6,002 files, range up to 8,652, minutes 7,276 to 9,547, day and column up to 6,039.

**Shards that only planned never saw time move.** They took the present from their own commits, so their "last hour" grew without end and their "minutes" missed fresh files. They now go by versions.

**The final check** planned the last six days, which is 180M files at this size. It now plans the 17 ranges of time that an appended file can have.

**`synth` looks nothing up.** It committed each window like any change, and so read all paths back from S3, one commit at a time. It knows which rows die.
40M files with three columns and no dead rows took 68 s before and 27 s after, once each, with MinIO on the same cores. 600M were not tried.

**The first probe of the store flattered the targets.** At one request a second the S3 client stays interpreted. In three alternating pairs of runs on one core, the median GET was 13.8 to 14.0 ms and
the PUT 20 to 22 ms; after up to 500 requests before the start, 5.6 to 6.7 and 9.9 to 10.8 ms.

**Reading plans.** CPU for a plan of 7,360 files, in three alternating pairs:

| | with the optimizing compiler | without |
| --- | --- | --- |
| Jackson for every line | 6.0, 5.0, 4.8 ms | 12.1, 13.6, 12.7 ms |
| path and size by string search | 2.3, 1.5, 2.0 ms | 15.1, 15.1, 5.6 ms |

The search was kept, although it no longer shows that the rest of every line is well-formed. The first line of each 256 KiB is parsed in full, and workers read their tasks with the client's parser.

**Cold writers need no rehearsal.** With only the first compiler, a JVM's first commit took 22 ms of CPU, the next hundred 1.7 to 2.5 ms, and the 1,500th 0.8 ms. The first falls in the warm-up.
Workers do rehearse, since a cold S3 client's slowest PUT took 270 to 460 ms. On a shard that had used the store already, that showed no clear gain: a task took 380 to 700 ms with it, and 420 to 530 ms without.
