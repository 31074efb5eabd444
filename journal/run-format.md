# The run format

## The problem

One format has to serve four jobs that pull apart:

- A small plan fetches up to 10,000 paths scattered over 60M, inside a 100 ms budget.
- Pruning reads one or two of 124 statistics for many rows.
- Every commit asks every run whether it holds ten random paths.
- A ten-file commit is a run too, 2,000 times a second.

A throw-away prototype had compared containers on 2M rows of 124 columns, on one core:

| | parquet-java | Arrow IPC | own blocks of 4,096 rows |
| --- | --- | --- | --- |
| bytes a row | 330 | 432 | 303 |
| write, M rows/s | 0.20–0.22 | 0.28–0.31 | 0.71–0.85 |
| read all, M rows/s | 0.36 | 1.1 | 2.3 |
| fetch 1,000 scattered rows, ms | 165 | 79 | 74 |
| find one path, µs | 359 | 179 | 169 |
| memory of an open reader, MB | 33 | 5.6 | 5.7 |

Own blocks won, at the price that other tools need an export. But 74 µs for a scattered row is 0.7 s for the largest
small plan, and 169 µs a path is far too slow to ask of every run. So the format that was built keeps the prototype's
blocks for statistics only, and puts entries in small pages of rows. [docs/format.md](../docs/format.md) has the bytes.

## Method

`RunBenchmark`, in core's test sources, on a directory store from the page cache; JDK 17, G1, `-Xmx640m`, AMD EPYC.
Put core's classes, test classes and dependencies on the class path, then:

```
java -Xmx640m -Drows=2097152 -Dcolumns=40 dev.ledgerline.core.run.RunBenchmark EMPTY_DIR small read merge
```

Each time is a median of five rounds. **The machine was busy throughout** (load average 20 to 55 on 32 virtual cores),
and repeats of one build differed by a factor of two, at times more. Where two figures are given, they are two runs.
Sizes, rates of false positives and allocation are exact. The variants below differ from `829aaca` by one constant or
one condition.

## Rows in a page

4M entries with 71-byte paths that hold a UUID, without statistics:

| rows a page | bytes a row | fetch 1 row in 6,000, µs | fetch 1 in 30, µs | find a present path, µs |
| --- | --- | --- | --- | --- |
| 8 | 50.9 | 3.0, 1.8 | 0.63, 0.43 | 5.8, 3.1 |
| **32** | 46.0 | 2.4, 2.2 | 0.68, 0.65 | 3.5, 3.6 |
| 128 | 44.7 | 5.3, 5.2 | 1.00, 1.07 | 7.6, 10.6 |

Below 32 rows the read call dominates, and the gain is within the noise. Pages of 8 would also hold four times as many
offsets and keys in the cache. At 128, decoding the rows in front of the wanted one dominates.

## Key filters

| bits a path | false positives | at 60M paths | absent path, µs, in batches of 16,384 |
| --- | --- | --- | --- |
| none | all | 0 | 3.6, 2.8 |
| 8 | 3.25% | 60 MB | 0.43, 0.27 |
| **14** | 0.25% | 105 MB | 0.11, 0.13 |
| 20 | 0.04% | 150 MB | 0.25, 0.12 |

At 14 bits false positives cost under a tenth of the probing, so more bits buy nothing. Serial names (`f1`, `f2`, …) gave
the same rates as UUIDs.

**A wrong guess:** that small filter pages would be enough to behave well when they outgrow the cache. With 60M paths
in a 110 MiB heap, an absent path cost 13 µs and 12 KB of garbage, which is worse than no filter: every miss copied a
filter into the cache and pushed out another, or a footer. Now a filter that is not cached is asked in the read buffer,
and kept one time in eight. Side by side, at 30M paths in 110 MiB (52 MB of filters, 17 MB of cache):

| absent path | keep every filter (`abe6b55`) | ask in place (`33ddee2`) |
| --- | --- | --- |
| batches of 10 | 6.8 µs, 10.0 KB allocated | 4.2 µs, 2.1 KB |
| batches of 16,384 | 1.9 µs, 4.2 KB | 1.1 µs, 0.5 KB |

With room for all filters, a lone key in one run of 60M rows still costs 2.7–3.9 µs, against 0.5 at 2M. With random paths this is paid for
each run, so the number of runs matters more than the size of the filters.

## Compression

zstd level 1, on text only, saves 13% of the whole (304 bytes a row against 351). It adds 2 ns to decoding a string
(8.8 against 6.8) and 0.2 µs to writing a row (1.65 against 1.46). It stays: a full rewrite moves 18 GB, and the disk
wrote 356 MB/s when measured. Entry pages are not compressed, since a scattered fetch would have to inflate one for each row.

## Choices made by reasoning, not measurement

- **Blocks have no fixed size.** Fixed blocks would make the writer hold 4,096 rows of every column: 45 MB at 400
  columns. Instead it encodes straight from the caller's batch. This also lets a merge copy a block at any alignment.
- **A lone block has no directory and a lone part no manifest.** Bounds at two more levels would about double a ten-row
  run. They are worked out from the block when first asked for, and an inline run keeps them.
- **Checksums are salted** with the run, part and offset. A footer can check an object's identity only once, and is
  then cached; the salt checks it at every read.

## What profiling and fuzzing found

The first working version (`2ae8630`) listed a row in 70–104 ns, wrote one in 3.3 µs and merged one in 6 µs of CPU.

- Branch-free varints and word-wise copies, the obvious cure for the listing, changed nothing measurable. The compiler's
  inlining log showed why: the decoders' `check` was a static method of the exception that it throws, and HotSpot does
  not inline the methods of an exception class. With it moved, listing takes 30–55 ns.
- A fifth of a merge went on finding each block's bounds through a virtual `compare`. That is now specialised by kind,
  and a block with a dictionary compares only its distinct values.
- Fuzzing with repaired checksums found that readers checked the order of paths within a page, but not between pages.
  After that fix, 320,000 mutations gave only answers or refusals.
- `verify` went through the cache, so a cached footer hid damage to the stored one. It now bypasses the cache.

## Where it stands

| measure | aim | measured |
| --- | --- | --- |
| bytes a file, 40 columns | about 300 | 304; 294 in a part from `synth` |
| 5 columns; 400 columns; 5 columns with 1,024-byte paths that share a long folder | | 69; 2,634; 101 |
| write a row, CPU | | 1.4–1.9 µs |
| list in order | 50 ns | 30–39 ns; 46 with 1,024-byte paths |
| fetch 10,000 scattered rows of 60M, each | 3–4 µs | 2.5, 2.6 and, once, 11 µs |
| decode a long, a double, a string | | 2.6, 4.1, 8.8 ns |
| a ten-row run of 40 columns | | 5.6 KB; written in 42–67 µs (0.1–0.6 ms on contended cores), allocating 87 KB |
| ten keys in an inline run; its bounds | | 0.1 µs; 0.04 µs |
| check sums; verify everything | | 0.1; 0.9 µs a row |
| scattered rows **with** statistics | | 0.6 ms each; 16 µs at one row in 30 |

The last line was the format's weak spot: such a row cost one block of every stream, so 10,000 of them took 6
core-seconds. [Tiles](tiles.md) have since replaced those blocks. Merges are in
[the note on sorting](external-sorting-and-checkpoints-in-parts.md).
