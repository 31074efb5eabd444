# Statistics of scattered files

## The problem

A file's 40 columns lay in 116 blocks of 4,096 rows, a megabyte in all, with the text under zstd. One scattered file cost 830 to 870 µs of processor
time, and one id with `stats=true` read 2.6 GB from S3 at 60M files. The target was 45 µs. The floor for ten reads is about 12 µs, and printing 2.6 KB of JSON takes 15.

## Both ways

`RunBenchmark` ([how](run-format.md#method)) on 1M rows of 40 columns, one after another on seven cores of a busy machine. Repeats differ by up to a third; sizes are exact.
The second copy is the commit "Try blocks with a second copy by rows", with 16 rows to a section.

| | blocks | **tiles of 4 columns × 64 rows** | blocks and a second copy |
| --- | --- | --- | --- |
| bytes a row | 304 | 333 | 659 |
| a ten-file commit, bytes | 5,612 | 5,195 | 9,539 |
| …µs to write | 64 | 102 | 178 |
| write a row, µs | 2.0, 2.1 | 2.5, 3.0 | 4.7, 5.0 |
| merge a row of 8 runs, µs | 2.4, 2.5 | 3.2, 3.4 | 4.6, 4.9 |
| …of 150 runs (first build) | 5.7, 5.8 | 4.1, 4.7 | not timed |
| decode one column, ns a long; a string | 2.7; 11 | 12; 19 | 2.6; 8 |
| one scattered row: reads; µs | 116; 738 | 10; 29 | 1; 14 |

The copy is better at what it is for, most of all on S3, and leaves pruning alone. But 60M files would take 40 GB, twice a coordinator's disk. A commit would nearly fill a slot's
single write, and a full checkpoint of 37 s would pass 60. Tiles won. Their price is a column's first use, which reads four columns' bytes.

## The form of a tile

The prototype kept bases and widths for each part, so one outlier would widen 65,536 rows. A tile here holds ordinary vectors, each with its own base, for about 11 bytes a row.
A directory of tiles would take 20 KB a part, or one more round on S3. So tiles are padded to one length, in strips that are halved where the padding passes an eighth, or the text 768 KiB.
That also bounds a writer's memory for long strings.

zstd does not pay on 64 short strings, and plain text had cost 47 bytes a row more. Text of up to 64 distinct bytes is now packed by its alphabet, and only tiles with 2.5 KB of text try zstd.
`synth`'s table of 3M files grew from 1,180 to 1,239 MiB. A column of some hundred distinct long words loses its dictionary; that was not measured.

## What it gained

Through a coordinator on four cores, at 3M files, with plans of 640 scattered files and a load average of 30 to 95:

| processor time a file, µs | blocks | tiles |
| --- | --- | --- |
| `stats=true` | 827, 873 | 51, 52, 55, 55; under heavier load up to 67 |
| `statsColumns` with one column | | 8, 11 |

That misses 45. A fifth is the ten reads, a fifth decoding and a third JSON, with no method above 4% but the read itself. It was not timed on a quiet machine.

On MinIO at 2M files, the statistics of one id's 29 files took 1,105 GETs and 291 MB, and now take 208 and 0.5 MB. Tiles alone would not do that, since the cache fetches blocks of 256 KiB.
So scattered tiles are fetched to the byte and kept apart. An object that has cost 256 such requests also gets their blocks, while the disk is under three quarters full.

## Merges

**A wrong guess:** that tiles would cost writers only some copying. The first build took 1.6 times as long for a full checkpoint of 3.5M files (3.4 s against 2.1). Among 64 values a new extreme is common, so branches that
4,096 rows had made predictable no longer were, and each vector searched for a common divisor anew. Packing letters took a seventh. These were changed together, and not timed alone: extremes without branches,
Stein's algorithm, hexadecimal by the word, rows decoded straight to their places, and steps of one block when inputs are few.

| alternating, s | blocks | tiles |
| --- | --- | --- |
| full checkpoint | 2.73, 2.52, 2.91 | 2.79, 2.98, 3.21 |
| merge of 1M files, plan to acknowledgement | 6.5, 5.4 | 6.0, 5.8 |

So a full checkpoint is about a tenth slower, and the merge no faster. The newer side also has an hour of other changes.
