# An index that holds the entries

Times are processor time on a shared machine whose load average was 35 to 170. The same loop varied by a third, so compare within a table only.
Unless stated, the table has 30M live files in 27 runs, five columns and uniform keys, and is planned in process as JSON.

## The problem

[The first index](column-index.md) gave row numbers, for a million rows at a time. At 60M files a small plan took about 13 ms: it searched 94 trees, and then read a page of
the run for nearly every file. A prototype with one tree for each run, and the entries in its leaves, took 0.62 ms. It had only numbers and one template for paths, and built in memory.

## What had to be decided

The other options were weighed on paper.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Paths of any shape | Shapes that are learnt while the run is read. A path is packed once, before it is sorted | A template for each leaf, which spills whole paths. zstd, which decodes a leaf for one entry |
| Text as keys | A prefix for each page, seven bytes as a number, and tails for ties | One prefix for the run, which a single odd file spoils. Cut keys, since a tie would cost a block |
| Partition terms | An id for each column, tested in the leaf | One id for the tuple, since tuples multiply. Parsing the text in each plan |
| Sorting | Deal into stretches of the curve by a sample, and rank each bucket anew | A merge sort, which needs exact ranks for the whole run |
| Two builders | The head is created if absent, and names pieces with a random number | Fixed names, under which a cache would mix two builds |
| Several terms | Indexes and blocks narrow one bitmap, and the entries come from whichever search met them | Choosing one leading index, which needs a case for each form of `OR` |

The prototype left out every file within the outer 64ths of a column in which nearly all overlap. That fails if nine files in ten hold only zero and the rest are narrow. So only files that hold the common value are left out.

## Size and speed, at 8M files

| Table | Bytes a row: time, id, text, weight | ms a plan: one id, range, minutes, day |
| --- | --- | --- |
| dated | 31, 34, 40, 2 | 0.18, 0.89, 0.31, 0.34 |
| hashed | 30, 34, 39, 2 | 0.19, 0.56, 0.27, 0.32 |
| nested | 35, 39, 44, 2 | 0.17, 0.59, 0.31, 0.43 |
| long | 63, 66, 72, 4 | 0.24, 0.86, 0.41, 0.51 |
| payments: the id is long text, and the text a wide decimal | 30, 41, 35, 1 | 0.35, 0.55, 0.30, 0.41 |

Long paths hold 47 random bytes. By proportion their four indexes take 17 GB at 81M rows, which does not fit 20 GiB beside the runs' own paths.

Over HTTP on four cores, at 6M files and alternately, 307fced9 answered 974, 556 and 829 small plans a second, and this code 4,705, 3,931 and 4,924. That includes the work on a plan's fixed cost;
the index was not timed alone. At 30M files it answered 2,609, and 1,525 under a profiler, both at a load average near 150. Searching was 30% of that profile, unpacking entries 8%, JSON 10% and sending 13%.

With a table of 12M files on a disk, dropped from the page cache every 2 s, a plan waited 1 to 2 ms for the disk, and the worst p99 was 21 ms. On the distant store at 2M files, in the main job, it was 75 ms.

## What each later change gained

| Change | Before | After |
| --- | --- | --- |
| Copy out the matching entries, in place of holding whole leaves | 1,000 ids: 125 ms; the mix: 0.66 | 103; 0.74 |
| Sort rows before making a bitmap. `bitmapOfUnordered` scans 8 KiB for every 65,536 rows | `AND` of two: 2.4 ms; `OR`: 3.7 | 0.9; 2.6 |
| Join alternatives without a bitmap | `OR`: 2.6 ms | 2.1, at four times the load |
| Keep branches in memory | one id: 0.58, 0.56 ms | 0.48, 0.52. Shorter runs gave 0.85, 1.39, 0.85 before and 1.08, 0.90, 0.54 after |
| Leaves of 64 and of 32; not kept | 1,000 ids: 103 ms | 99 and 90, for two and four times the branches |
| Overlap the builder's cache misses, and pack equal partition values once; not kept | 0.44 to 0.56 µs a row | 0.44 to 0.55 |

The heap's cache of recently planned entries was removed untimed. It served the files without bounds, which are in the heads now.

## What is missed

- **1,000 values take 100 to 125 ms, not 50.** They are looked up in each run, which makes 26,600 leaves, and half the time is the system call that reads one. We had guessed that smaller leaves
  would halve it, but the count matters and not the bytes. Two reads in three find nothing. A filter in the branches could spare some, at several times their size.
- **A build takes 0.4 s for a million rows of numbers, not 0.2**, 0.6 to 0.8 for short text and 1.2 for 52-byte keys. Ordering and writing leaves, which is all that the prototype did, is 40% of it.
  Reading the run and packing paths is 35%, and the rest is spilling. With 6 MiB in place of 24 it takes a third longer.
- A run of 32M rows was indexed with 3 MiB reserved, in a process that peaked at 174 MiB. Without the optimizing compiler that took 33 s for numbers and 64 s for text.
