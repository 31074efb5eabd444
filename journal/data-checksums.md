# Checksums of data files

## The problem

One flipped bit in a file that `append` had written changed a sum by 64, and `verify --data` called the table sound. DuckDB
neither writes nor tests Parquet's page checksums, and an entry held only a size and statistics. A rewrite was worse: it
carried the wrong value into a new file with matching statistics.

## Where the sum lives

Only the last option was built. The others were judged by reading.

| Option | Why not, or why |
| --- | --- |
| Parquet's page checksums | They leave out the footer and the page headers. Adding them to DuckDB's output moves every offset |
| One sum in the entry | It alone ties a file to its path. But Spark would read 256 MiB to test the one column that it wants. It costs 240 MB at 60M files, and a field in the parser, both plan formats, the client, restore and the export. Any client that adds an entry again without it drops it silently |
| One sum in the file's name | It travels everywhere with no change of format, and was the first choice. But replacing a file and adding its path again is documented, and would then read as damage for good |
| A sum for each block, in the file | Chosen. A range is tested by itself. Restore, the change feed, backups, exports and imports keep it without knowing of it, and no run changes |

What it gives up: a whole sound file in the place of another passes, and so does a stale copy.

## Where in the file

| Place | Why not, or why |
| --- | --- |
| After the footer's last field, inside its length | At a fixed distance from the end. But it depends on every reader ignoring trailing bytes |
| An unknown field of the footer | It needs Thrift's long form of a field number, which hand-written parsers may lack |
| Between the body and the footer | Chosen. Nothing points there |

A file without sums must read as before, so the weak spot is damage that hides the sums. With only a mark before the footer,
zeros over the last pages and the mark would turn a damaged file into a foreign one. So the footer claims them too. A plain
metadata key would not do, since pyarrow passes metadata on to the files that it writes, and those would read as damaged. The
claim therefore states the file's size and its footer's offset, and counts only where they are true. It is searched for in the
raw tail, so a flip in the footer's length or in `PAR1` is found as well. `CheckedFileTest` flips every bit of a file.

Blocks of 64 KiB cost 16 KiB for a file of 256 MiB, and at most 128 KiB more for a range.

The footer is edited field by field. Parquet's generated classes would drop DuckDB's count of NaNs, without which a
floating column gets no maximum.

## What it costs

Medians of five alternating runs of the whole command, in seconds, with the range in brackets. The store was a directory in
the page cache. The machine had 32 cores and a load of 26 to 50, so processor time says more than wall time. `append` compares
307fced9 with this code, and so includes field ids and the other changes between them. `query` is this code on the files of each.

| Ten columns | Command | Wall, without | Wall, with | Processor, without | Processor, with |
| --- | --- | --- | --- | --- | --- |
| 12M rows, 4 files, 960 MB | `append` | 3.39 (3.27 to 3.80) | 3.73 (3.33 to 3.77) | 11.1 | 12.8 |
| | sum of one column | 1.76 (1.61 to 1.96) | 1.78 (1.71 to 1.92) | 4.3 | 5.1 |
| | sum of all | 2.06 (1.97 to 2.50) | 2.14 (2.02 to 2.37) | 7.0 | 7.9 |
| 200,000 rows, 2,000 files | `append` | 5.21 (3.92 to 7.32) | 5.19 (4.74 to 8.07) | 17.3 | 22.6 |
| | sum of one column | 3.24 (2.36 to 3.33) | 2.94 (2.86 to 3.41) | 8.3 | 8.4 |
| | sum of all | 3.02 (2.78 to 3.17) | 2.96 (2.79 to 3.33) | 8.7 | 8.7 |

A test takes about 0.9 s of processor time for each GB, and a small file grows by 111 bytes with its ids.

`query` tests whole files, because DuckDB opens them itself. On S3 it fetched them whole already. In a directory, a query of
one column now reads all ten, which will show on a cold disk; that was not measured, nor was Spark. `CheckedFile.read` tests
ranges, for when `query` fetches only the chunks that it needs.
