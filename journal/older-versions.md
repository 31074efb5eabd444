# Older versions on a distant store

A small plan at a random older version had a p99 of 712 ms on the distant store, against a target of 250. Its trace gave 224 ms of a mean of 273 to the store.
The slowest also waited 247 ms for one of the three places for replays, which others held while they waited for the store.

All figures are single runs on 3M files or fewer, with eight such plans a second so that there are 300 of them. Nothing here was measured at 60M files.

## The chain, and its floor

One GET takes 25 ms at the median and 100 at p99. A round waits for its slowest request, so one of sixteen takes about 65 ms even with hedges.

| step | rounds before | now | why |
| --- | --- | --- | --- |
| Has it expired? A search for the next commit | 0 if an earlier version had been found retained, else 4 to 12 | 0 | a version is replaced after it is made, so its own time nearly always decides |
| The floor | 1 | 0 | the newest state has the announced floor, which is never behind the stored one |
| Which root? | 1 | 0 if this process saw it announced, else 1 | |
| The root | 1 | 1 | |
| The slots | up to 7; up to 63 after thinning | 0 if this process saw them, else beside the root | a root's name has its slot, and the next root's name bounds the rest |
| Bitmaps that have been replaced | one for every four runs, on the cores | 0 if this process saw them, else 1 | [waits overlap](cold-plans.md) |
| Runs that compaction has retired | 0 while they are spare on the disk; else 1 for small ones and up to 6 more for large ones | the same | |

The floor is the proof of the read, one GET, and the root is fetched beside that. A version that the process has followed is now at that floor.
One from days ago takes three rounds on a coordinator that still has the retired runs: the listing, the root with its slots, and the bitmaps.

## Options

| option | why, or why not |
| --- | --- |
| Keep recent slots in the heap | 7 KB a commit, and three times that decoded: five minutes of the main job would fill the cache |
| A file in the block cache for each slot | a kilobyte of heap and a file each, which would push the runs out of that cache's table |
| **Append them to shared cache files** | Chosen. About 128 bytes of heap each. The write is handed to a thread, and dropped if the disk is behind |
| Have followers fetch every root | a root is 185 KB at 60M files, and fetching it on demand hides behind the proof |
| Store each checkpoint's slots again as one object | one GET for any version, but it doubles what the log writes, and changes the format |
| Ask for 128 whole slots at once | a slot may have 512 KiB. Wide rounds ask for the first 64 KiB of each, and larger slots are read again, sixteen at a time |
| **Keep every root** | Chosen. By arithmetic a root is a tenth of what its hundred commits store: 700 KB of slots, and 290 KB of runs for each level of compaction |
| Fetch the root's runs while the slots are on their way | not built. It would save a round on an empty disk, and waste megabytes on reads that only describe a version |
| Plan on today's runs and undo the later commits | rows do not record the version that added them |

## Results

The main job, in which nearly every version was made during the run:

| store | p50 before | p99 before | p50 | p99 |
| --- | --- | --- | --- | --- |
| distant | 238 ms | 712 | 37 | 88 |
| narrow | not measured | | 19 | 61 |
| directory, 2M files | 7.3 | 36 | 6.6 | 39 |

The directory has not changed by more than runs differ: its time is the processor's. On the distant store, plain GETs fell from 28,472 to 10,537 and listings from 1,119 to 87.

With 256 MiB, two coordinators and four such plans a second, the slowest of 80 took 129 ms and RSS peaked at 235 MiB.
The same load collapsed twice on cores that other work overloaded eightfold, with plans queued for a minute behind the first indexes. The code before this change did not finish there either.

That load flatters the copies on the disk. So a second test took a table of 21,600 commits, started a coordinator with an empty disk, and asked for 40 versions in turn.

| versions | median before | worst before | median | worst |
| --- | --- | --- | --- | --- |
| with all their roots (10 plans) | 406 ms | 622 | 218 | 290 |
| all 40, of which 30 after thinning | 1,242 | 4,431 | 457 | 1,062 |

So the shorter chain alone gains about half, the copies take the median from 218 to 37, and keeping the roots removes the plans of a second.
An earlier run of all 40, before the roots were thinned but on overloaded cores, had a median of 288 and a worst of 689.

**An empty disk still misses the target.** It needs the listing, a round of up to 100 slots, and a round of retired runs, and a round of that width takes 70 to 100 ms.
That table's retired runs had 64,000 rows at most. Larger ones have no index on a new coordinator, and will cost more. Indexes stored beside their runs would mend that.

## What nearly went wrong

Taking the floor from the newest state meant asking what a replay does if cleanup overtakes it and a paused coordinator's fence lands in a freed slot.
In the place of a commit, the chain of versions breaks and the replay fails. But in the place of a table's creation, the replay kept the state of the dropped table before it,
and stopped there if that table's version was high enough. The old code had the same hole, since it read the floor only before the replay. A replay now ends only in the table that it was asked for.

## The details as built

A read of an older version also needs the newest state, since a drop, a vacuum or a shorter retention may have ended it.
It takes the floor from that state, and may use a root's name and copies of slots that the process has kept. Every root is
true, and a replay that meets a freed slot, or a late fence in the place of a commit, fails. It then starts again from what
the store lists. A version that was made within the retention period cannot have expired, so only an earlier one costs a
search for the commit that replaced it.

Replays, and the unfolded commits of the versions being planned, share an allowance of about a tenth of the heap: three
replays at once in 1 GiB. Others wait in order, and get `busy` after 10 s. A plan that goes on as a stream keeps its
version's commits, which the tail's bound limits, outside that allowance.
