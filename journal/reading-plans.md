# Reading a plan's files

Four cores of a shared EPYC machine (2.6 GHz, load average 18 to 90), the dated table of 60M files, a warm page cache.
One build varied by 1.3 times between runs, and by 2 over HTTP, so compare figures within a row. "Before" is `bda473d`.
Figures without a command come from throwaway loops around `Planner`. The stored format did not change.

## Is the comparison with DuckDB fair?

The suspicion was that DuckDB only read a stored hash while Ledgerline decoded every path. **That was wrong**: its query
also has `hash(path, size)`, so both decode and hash every path, and the stored hash is extra work for DuckDB. Those
rows stay. Two were added, and one was split:

- **Handed to one caller.** The targets' 12 ms and 4.9 s are of paths fetched by a caller, which nothing measured. Now
  both sides hand over batches of columns; one untimed plan is hashed and the timed ones are counted. Ledgerline's
  batches are Arrow, and also hold times and partition values. This does not rescue the target, because the 4.9 s was
  not DuckDB's best. For 12M paths it took 0.56 s in the table's order, 0.25 s in any order, and 0.19 s with a streaming
  buffer of 16 MB, which is what the comparison uses.
- **The hour at rest.** The old "warm" hour was timed while its own index was being built. It is now printed as "in the
  first seconds", and "warm" follows a wait for the process to be idle, as it always did for one identifier.

`peers/compare --files 60M --columns 5 --only ledgerline,duckdb --steps plans`, at `dbe7168` and at `a565953`:

| | before: Ledgerline, DuckDB | Ledgerline | DuckDB | lead; the target is 2 |
| --- | --- | --- | --- | --- |
| one hour, in the first seconds, ms | 33, 21 | 21, 21 | 19, 25 | 0.9, 1.2 |
| one hour, warm, ms | | 15, 17 | 19, 26 | 1.3, 1.5 |
| one hour, handed over, ms | | 17, 23 | 25, 32 | 1.5, 1.4 |
| all files, s | 1.08, 0.66 | 0.87, 1.07 | 0.65, 0.81 | 0.75, 0.76 |
| all files, handed over, s | | 1.47, 1.96 | 1.04, 1.33 | 0.71, 0.68 |
| one identifier, first use, ms | 234, 280 | 282, 339 | 242, 276 | 0.86, 0.82 |

**All three targets are still missed, and the first use of a column is slower than it was.** Part of the gain in the
first row comes from faster index builds, not from reading.

## Entries

Core-nanoseconds for each wanted file, reading included, on one thread:

| design | 1 row in 32 | 3 rows in 4 |
| --- | --- | --- |
| before: a bitmap iterator, guessed read-ahead, a checked call for each number | 545 | 49 |
| rows in batches, reads of exactly the wanted pages, the usual row in one step (`dc6515f`) | 452 | 44 to 47 |
| **and only the ends of a skipped path are copied** (`a7616de`) | 422 to 438 | 41 to 43 |
| and a row's end is found from one word, not two in turn (`08fd377`; 456 and 42 without, in that run) | 468 | 50 |

**Wrong guesses.** That a tight loop would be four times as fast: it was 1.2 times. That the chain of dependent loads
was then the limit: shortening it gained nothing. That word moves beat `System.arraycopy` for 32 bytes: all files took
0.99 s against 0.82.

Twice DuckDB's speed for all files is 22 core-ns a file. The benchmark's own hash takes about 10, and the kernel's copy
of 62 stored bytes, dead rows included, about 7. No decoder of this format gets there. The hour is a third reading, a
third decoding, and 6% finding the rows. Runs a quarter as long would make it one row in 8, at 184 ns a file, which
would about meet that target. It was not built: with random paths every commit would ask four times as many runs.

## A column without an index

A narrow range on whole numbers now tests a block's two packed streams directly, and decodes only blocks with a hit or a
missing value. Once compiled, 81M rows take **105 ms, against 164**; a third of that is the kernel's copy of the blocks.

The benchmark's figure is a process's first such scan, and there **half of the processor time is the compiler's**, on
the same four cores. After 201 plans of an hour, alternately:

| | ms |
| --- | --- |
| before | 245, 210, 213 |
| now | 315, 249, 253; later 312, 289, 275, 287 |
| now, without the packed test | 301, 319, 305, 422 |
| now, with four times the rows between barriers (not kept: others wait as long for their turn) | 268, 250, 294, 287 |

So the packed test is not what made it slower. The likely cause, not confirmed, is that the hour's slow index build used
to leave more of the block reader compiled.

## A day over HTTP

The server was the limit, and in it the one thread that sends: the client spent 92% of its time in reads from the
socket. Two thirds of the sender's processor time is the kernel's write of 135 bytes a file, while the pool that encodes
is mostly idle. So the gains came from taking work off that thread.

| change | effect |
| --- | --- |
| the keys of the partition map are written once, and its values found by id | encoding 85 → 64 ns a file; 6.4 → 6.9, 7.8M files/s |
| the sender keeps its thread while the socket takes each piece; the pool cuts the bitmaps | 7.7, 8.8, 9.5M |
| a caller that has to wait encodes a chunk instead | all files in process, 1.8 → 1.5 s |
| several chunks a job, to wake fewer threads (`97db861`) | lost: 10.0M against 10.6M, medians of 36 alternating days |
| also writes of 128 KiB | lost: 10.1M |

`./ledgerline bench large-plans`, three runs at `a565953`, in M files a second:

| | in a coordinator's first seconds (the old measure) | at rest |
| --- | --- | --- |
| Arrow; the target is 10 | 9.0, 9.6, 7.6 | 20.2, 10.5, 10.6 |
| JSON; the target is 3 | 4.3, 5.6, 6.1 | 5.6, 6.1, 6.8 |

In its first seconds the coordinator also compiles and compacts. The 20.2 is not explained.

## Statistics

Any row costs one block of every stream, and a chunk of a wide table holds few rows, so each block was decoded hundreds
of times. Larger chunks would only divide that by a constant, and their memory is not there when plans run side by side.
Instead, a block that a plan is reading in small steps is decoded once, and written to the local disk by groups of rows.
A plan keeps four such blocks at most, and goes on without them if the disk is full or damaged. Chunks are also smaller
now, so that four cores get one each where two did.

| plan with `stats=true`, as JSON | before | now |
| --- | --- | --- |
| six at once, 412 files with 1,500 string columns of 200 bytes | 34.3 s | 4.0 s |
| 20,000 files with 1,500 mixed columns (2.1 GB) | 12.9 to 14.1 s | 4.5 to 7.4 s |
| 1M files with 40 columns | 4.8 s | 3.5 s |
| 591 scattered files with 40 columns | 269 ms | 162 ms |

The first row took 124 s when it was found, on a busier machine and over HTTP. Two plans of the second kind also
complete side by side in a heap of 112 MiB. A scattered row still costs 0.9 core-ms, a third of it the kernel's copy and a
fifth zstd: a checksum covers a whole block, so only another format could read less.

## A cold cache on S3

Each part cost a request for its footer, one for its indexes and one for its pages, in turn, on four threads. A plan now
gathers those ranges for all its parts, and the store fetches them in three rounds on 40 threads. Pruning does the same
for blocks.

MinIO on loopback behind a relay that adds 20 ms; 60M files, 5 columns; one process that starts with nothing cached:

| plans, in this order | before | now |
| --- | --- | --- |
| minutes of `event_time` | 21.8 s | 3.1 s |
| other minutes | 2.6 s | 0.86 s |
| one hour | 2.5 s | 1.1 s |
| one identifier | 14.3 s | 3.6 s |

That is far from two round trips, which holds only once the paths have been copied to the local disk. A cold plan needs
hundreds of chunks of 256 KiB, and those plans now keep about three of the four cores busy. Asking whether ranges are at
hand took a warm plan of 600 files from 6.9 to 9.8 core-ms. One look-up for each part was removed afterwards, and that
was not measured.
