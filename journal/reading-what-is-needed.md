# Reading only what is needed

A plan found a shipment's files in milliseconds, and then Python and `query` fetched, tested and decoded each of them whole. A new user measured 2.2 s and 1.2 GiB for one
shipment in one packed file, where PyIceberg on the same table took 0.18 s.

## The floor

A look-up needs one plan, and then one row group of each file, side by side. On the distant store that is a proof (45 ms), the slowest of five transfers of 1.4 MB (60 ms), and
decoding (8 ms each). So about 120 ms for packed files. Thirty small files take two requests in turn, since pyarrow opens no object without a HEAD: about 160 ms. Both are calculated.

## Python

| Cost | Change | Before | After |
| --- | --- | --- | --- |
| Whole files | Bounds choose row groups, and only their columns' blocks are fetched and tested | 254 MB for a shipment | about 25 MB, calculated |
| A row group of 122,880 rows | Packing by `clusterBy` writes 32,768 | 647 ms | 326 |
| CRC32C by big integers, holding the interpreter's lock | Arrow's XOR folds long messages. Blocks are tested together, each followed by its sum | 131 MB/s | 470 |
| Text decoded for rows that are then dropped | It stays a dictionary's codes until the rows are picked | 25 ms a row group | 8 |
| A description before each plan | A plan names its schema's id, and the description is kept | two proofs | one |
| A thread for each small file, which waited for one for each request | One job runs both requests, and the caller's thread tests what arrives | 9.2 ms of processor and 51 switches a file | 5.0 and 14 |

The fourth and fifth together took the look-up from 326 to 169 ms; the coordinator's proofs got faster between those runs too. The last row was taken on a crowded machine.

Tests of several blocks at once lose nothing that matters. A block followed by its sum is a multiple of the polynomial, so the whole is one CRC over 2 MiB, and swapped blocks fail it.
Adding the blocks up first would be faster, but the same damage in two would cancel.

Without sorted keys, bounds rule nothing out. A look-up then fetches the condition's columns first, and the others only where a row matches. That costs a round trip, so it is not done for two row groups or fewer.

One request in 200 stalls, so a quarter of look-ups in 30 small files would meet one. A request is sent again after twice the median time, and at most 15 in 100 are. This was not timed by itself.

### The size of a row group

One run each on the distant store, medians in ms, before the last changes.

| Rows | One shipment | Its first read | A day's two columns | The same by PyIceberg |
| --- | --- | --- | --- | --- |
| 122,880 | 647 | 1,042 | 279 | 597 |
| **32,768** | 326 | 486 | 389 | 990 |
| 8,192 | 308 | 1,033 | 561 | 2,503 |

Smaller groups make longer footers and more requests for every reader. Tables without `clusterBy` keep the large ones, since no bound would rule a group out.

### What did not work

- Arrow's XOR of bytes was slower than big integers (88 MB/s). Only words of 64 bits are fast.
- pyarrow can be told an object's size, but uses it only where it decodes the file itself, without our checksums. Signing requests here would halve them, but needs all the ways to find credentials.
- A dataset whose batches Arrow's threads pull from Python hangs the process at exit. DuckDB only calls `scanner(...).to_reader()`, so that reads on DuckDB's own thread. Arrow's code finds a file that is made on demand; an empty stand-in would give it no rows, silently.
- DuckDB 1.5 hands over no filter on narrow decimals, and no values of a join.

## `query`

DuckDB reads only files. A copy with holes would need no new footer, but a reader that strays into a hole gets zeros. So the needed chunks become a Parquet file of their own, and deletion vectors are shifted to it.
In a directory DuckDB reads the file itself unless a copy spares three quarters, and all but the other columns' pages are tested: it also trusts Bloom filters. The needed columns come from a plan over empty stand-ins.

| One run each, distant | Before | After |
| --- | --- | --- |
| One shipment, packed | 254 MB, 5.2 s | 8.9 MB, 4.0 s |
| A day's two columns | 51 MB, 4.1 s | 5.7 MB, 3.8 s |
| 2,000 small files joined with five ids in a CSV file | 2,000 files, 11.7 s | 152 files, 5.9 s |

What is left is mostly the start of Java, DuckDB and the S3 client on a slow machine.

### Joins

DuckDB knows a join's values only while it runs, and a table function is not told them. Tracing columns through its plan would need the layout of every operator, and could not evaluate `unnest` or a file.
So the syntax tree gains a term that changes no result, `column IN (values)`, and the existing pushdown decides whether it reaches a table. A probe with `IS NOT NULL` first shows whether it would.
A subquery that is read early is replaced by its rows, since `LIMIT` or `random()` may give others the next time. An early read that fails starts the query over without any.

Spark filters at runtime only if the small side has a comparison of its own, so a rule adds `a <=> a` there. Two wrong guesses: rules "before CBO" run before scans are built, and
a comparison of constants is folded after Spark has copied that side, which silently turns the filter off. Values in the plan itself become a plain filter. Row groups are not skipped by runtime values.

## Beside the peers

`verification/peers/src/main/python/reads.py`, once with each store, on nine cores of a machine whose host took about a quarter of the time. There was no ingest. All read the same files, and every answer was checked.
Medians of warm reads in ms; a day and slow peers had as few as one. PyIceberg plans through Ledgerline, with its keys. This delta-rs seems to be a debug build.

| Store, table, task | Package | Its Polars | Its DuckDB | Polars on Delta | delta-rs | PyIceberg |
| --- | --- | --- | --- | --- | --- | --- |
| Distant, packed, a shipment | 169 | 264 | 378† | 721 | 951 | 617 |
| Distant, packed, a day | 322 | 324 | 488 | 2,145 | 4,179 | 923 |
| Distant, packed, first rows | 119 | 132 | 185 | 634 | 2,818 | 1,596 |
| Distant, small, a shipment | 213 | 368 | 244 | 31,448 | not ended in a minute | 1,107‡ |
| Distant, small, a day | 2,031 | 1,034 | 1,310 | 8,072 | | 7,768‡ |
| No delay, packed, a shipment | 154 | 213 | 152 | 135 | | 173 |
| No delay, packed, a day | 270 | 280 | 184 | 229 | | 233 |
| No delay, small, a shipment | 266 | 238 | | 3,767 | | 335 |
| No delay, small, a day | 1,504 | 1,279 | | 1,438 | | 2,511 |

† The worst ratio on that store. It read two row groups at a time, as for a `LIMIT`. A look-up now reads all at once, which was timed only with no delay. ‡ From an earlier run.

Reading whole files took 3.2 and 6.7 s for the packed shipment on the distant store, 1.2 and 1.3 s for its day, and 0.7 and 7.4 s on small files.

The slowest look-up took 242 ms of 49 on packed files, and 384 of 38 on small ones, which misses 300. With no delay the package is level with the peers or up to 1.6 times slower.
Its processor time about equals its wall time in both cases, so the interpreter's lock is the limit: checksums, and about 2 ms of pyarrow's own for each small file's requests. A native CRC32C and a GET without a HEAD are next.

## The rules of `query`

A join by `=` or `USING`, or an `IN (SELECT …)`, on a [key](../docs/keys.md), partition or clustering column reads the files that a list of its values would.
For that, the other side must take fewer files, and have up to 10,000 values in up to 100,000 rows. It is read first.

Of a file over 1 MiB, only the needed columns are read, in the row groups whose bounds allow a match. A file whose entry has a `crc32c` is read whole.

`count(*)` comes from the log if only partition columns filter and group it. With such a filter and no groups, `min` and `max` read only the files with the outermost bounds.
`LIMIT` stops early. Files from S3 pass through the temporary folder, about 512 MiB at a time.
