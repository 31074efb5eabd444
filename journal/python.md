# The Python package

Only Spark and Java could write a table without hand-made code, and the example that showed how checked no schema and wrote
no checksums. The package replaces it, on pyarrow alone.

## One way to read a file

Arrow's Parquet dataset tests none of our checksums, knows no physical names, and orders NaN otherwise than conditions do.
So a file is fetched whole, tested, given the table's types by the code that checks appended rows, and filtered.
The price is that no row group is skipped.

| A dataset from those rows | Result |
| --- | --- |
| Lazy, through a file system written in Python | Built first, and its tests passed. But Arrow reads ahead on its own threads, which call Python while it shuts down: after a `LIMIT`, 5 of 6 programs never exited. A `RecordBatchReader` over a generator hung in 2 of 2 |
| In memory | Right, but bounded by memory |
| **Spooled to an unlinked file, and mapped** | No callbacks, and 6 of 6 exited. The file lasts as long as any buffer. It is eager, so the condition and columns belong in `scan` |

## Conditions

pyarrow parses no SQL, so the package has a small parser. The coordinator sees the condition first, and the parser refuses what it
does not know. A literal becomes the column's nearest value and a side, by the planner's rule, so that pruning and filtering agree.
All comparisons follow from "below" and "equal", which makes NaN the greatest number with no special case.
A test compares 150 seeded conditions with DuckDB, on one file and on a file for each row.

## CRC32C

Neither Python nor Arrow offers it. A table takes 7.8 ms for a block of 64 KiB. Folding one big integer by sparse multiples of
the polynomial takes 0.3 ms. It holds the interpreter's lock, so about 200 MB a second is the limit of a process.
A native package would lift that, as a second dependency.

## Failed appends

The package deletes no data file, even after a plain refusal. The note that it writes first lets vacuum decide by the log, so
there is no rule here to get wrong. The cost is a day's delay in freeing the space.

pyarrow's own conversion of pandas' object columns takes the first value's type, and drops a later one's time, zone or nanoseconds.
Such columns are checked value by value. It also reads a number among dates as a day since 1970, and drops an index without a name,
though that may hold a series' times. Polars exports an `Object` column as addresses in memory. All three were committed
silently at first, and are refused. Arrow's cast of Polars' string views overflows unnoticed at 2 GiB, so text goes by way of
64-bit offsets, and is measured there.

## Beside delta-rs

delta-rs 1.5.0 and pyarrow 25 in one process, taking turns, on a directory; three columns. Medians in ms, with the range.
The machine had 32 cores and a load of 60, so these are rough. Ledgerline syncs its files and folders. Look-ups open the table
anew, and delta-rs reads through `to_pyarrow_table`. Neither S3 nor larger tables were timed.

| | Runs | Ledgerline | delta-rs |
| --- | --- | --- | --- |
| append 1,000 rows | 200 | 23 (16–78) | 85 (38–610) |
| one row of those 200 files | 9 | 17 (15–52) | 161 (143–199) |
| all of them | 3 | 431 (385–452) | 307 (298–357) |
| append 1,000,000 rows | 5 | 256 (233–476) | 1,842 (1,802–2,359) |
| one row of those 5 files | 9 | 150 (133–194) | 132 (105–205) |
| all of them | 3 | 501 (437–541) | 221 (215–239) |

Reads of many bytes lose. The checksums are the likely cause, but no profile was taken.

## What an append converts

| In the rows | Result |
| --- | --- |
| a missing column or nested field | null; refused if it is `NOT NULL` or a partition column |
| a column or field that the table lacks | refused |
| another type of number, or unit of time | converted if every value converts back to itself, and otherwise refused. So the double `0.1` does not fit a `float` |
| timestamps | `timestamp` takes those with a time zone, and keeps the instant. `timestamp_ntz` takes those without |
| text for a number or date, a duration, an extension type, Polars' `Object`, a map with a key twice, an empty partition value | refused |
| pandas | `NaN` is null, as pandas means it. A named index is a column. One without a name is left out if it holds whole numbers, and otherwise refused |
