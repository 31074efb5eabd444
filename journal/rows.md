# Rows on DuckDB

## 100,000 real files

`./ledgerline bench rows --files 100k`: 10M rows of 12 columns in 20 partitions, a coordinator on 2 cores, and the command and two workers on 22 others.
Both sides run in one warm process over a warm page cache. DuckDB globs the folder, and neither syncs nor commits. Each figure is one run, on a machine whose
load average was 35 to 67 from other work, so a difference under about 40% means nothing. Seconds:

| step | before (60f36b1) | DuckDB | after (5eb8873) | DuckDB |
| --- | --- | --- | --- | --- |
| register every file | **32.02** | 3.08 | **8.41** | 3.55 |
| query one shipment | 0.19 | 6.17 | 0.16 | 5.69 |
| query ten minutes | 0.11 | 6.68 | 0.10 | 5.83 |
| query one day | 0.91 | 1.48 | 0.84 | 1.42 |
| query all rows | 8.03 | 7.03 | 7.11 | 7.81 |
| count all rows | 5.94 | 5.58 | 8.17 | 7.94 |
| merge 1,000 scattered keys and 100 new ones | 1.31 | 7.90 | 1.08 | 7.29 |
| delete by columns that prune nothing | 9.94 | 13.65 | 8.18 | 8.33 |
| append 1,000 CSV rows | 0.22 | 0.09 | 0.18 | 0.09 |
| append 1M CSV rows | **5.74** | 0.59 | **2.22** | 0.71 |
| optimize | 18.37 | 14.95 | 16.79 | 10.95 |
| vacuum | 21.04 | | 19.72 | |
| query all rows, once packed | 0.25 | 0.23 | 0.26 | 0.24 |

**Registering was the worst gap.** My guess was JDBC's cost for each value. The profile put 2.5 s of every 10,000 files inside DuckDB's own `execute`, though the same two
footer functions took 0.3 s under an aggregate. Returning a row for each column chunk seems to keep the scan on one thread. Grouping by file in SQL, and handing Java one JSON value
a file and one a distinct schema, brought that to 0.44 s (6ed07e0).

**CSV was next.** The driver's appender flushes every chunk, which took 2.1 s of a million rows. One transaction saved 28% in a separate test (3.2 to 2.3 s), and a temporary table nothing.
Converting and appending batches on eight threads gave the rest (5eb8873). It is still three times DuckDB's reader, as the price of the checks below.

The value-by-value cost was real elsewhere. Fetching a million rows as 12 strings each took 6.4 s, and as one joined line 1.4 s, so DuckDB now joins the lines of CSV and JSON output.
Letting DuckDB write the 100,000 files with one `PARTITION_BY` failed: 15,000 in ten minutes. With 4,000 partitions it takes 1.9 s, which is enough for appends.

Not done: `count(*)` could come from the statistics, and vacuum deletes on one thread.

## Registering without DuckDB

On eight cores the same step took 12.3 s against DuckDB's 4.8. DuckDB opened each file twice, for its schema and for its statistics, and its one pass alone is the peer's whole time.
So footers are now read once in Java, and DuckDB interprets one file for each distinct schema: 5.1 and 5.0 s in two runs, against 4.9 and 4.8. Parquet's generated classes
would have been less code, but version 1.16 drops the count of NaNs, without which no `double` has a maximum. Of what is left, footers, finding the files and the commit take 1.0 to 1.4 s each.

Appending 1M CSV rows is still slow. Of 2.45 s, the one thread that splits the text took 1.4 and writing 0.6; the converting threads spent 2.1 core-seconds in the patterns for dates.
A shortcut for ISO times, and no SHA-256 for a plain partition key, moved the median of ten warm appends from 1.77 s to 1.49. A single cold run in `bench rows` shows no gain (2.36 s, then 2.85; DuckDB 0.6 to 0.7).
Splitting in parallel would need to know where a row starts, and a quote inside an unquoted field defeats counting quotes. It was not built.

## Pushdown that cannot be wrong

Walking the syntax tree would mean restating when a filter may pass an outer join, a window, a limit or an alias. DuckDB already knows, so the query is planned over empty stand-ins and
the filters that reach them are translated. With a plain empty table as the stand-in, one condition was split between scan filters and expressions. Behind a `LIMIT` it is all expressions.
Only the passes that move filters are on, since others could reason from the stand-in being empty. 2,400 random queries, with collations, casts, joins and windows, gave the answers of a plain table.

## Text is read in Java

DuckDB's casts round `1.5` into a whole number and cut a time off a date without a word. Each value therefore passes a strict conversion that knows its line.
Of 128 ways to save a CSV or JSON Lines file, none was misread into an existing table, by append or by merge. Nine changed a *new* table without warning; mostly a totals row or one odd cell made a number column text for good.
A column that is mostly of one type is now refused, with the stray value and the option that keeps it as text.

## Who inserts an upsert's new rows

They are the source rows that no task matched, and tasks run anywhere. A first pass over all keys by the command would read every candidate twice and would not scale with workers.
A last task that waits for the others would hold its worker, perhaps the only one. Instead each task leaves a bitmap of the source rows it matched, and the last task computes any that is missing.

## Files of lost attempts

A task lists its files before storing them, and a sweep after the merge deletes those that the commit did not add. Two of three long random runs still found a file left over: a slow worker
had listed it, the sweep had found nothing there and dropped the list, and then the file arrived. A list whose files have not all been seen is now kept for an hour.
No run had a wrong row, in 614 versions and 171 kills.

## Files of a killed append

| Option | Flaw |
| --- | --- |
| List the folder, and delete old files that no version names | Deletes what a user has stored and not yet committed, and costs as much as the table |
| Writer and sweeper race to create a verdict in the store | A writer that dies after winning leaves its files for ever, and that is just what happens while coordinators are down |
| The sweeper commits under the writer's idempotency key | Takes a version, and keys expire |
| Notes name the candidates, and vacuum's claim in the log decides | Chosen. The sequencer already refuses a claim on a path in use, and an add of a claimed path |

The claim has to stay for good, since a commit can arrive at any time. To keep commits from probing one more run for each such vacuum, a new claim takes in the spent ones.
No stored format changed. Spark's tasks write no notes, so their orphans remain.

## Literals

No literal is changed to fit a type. `0.1` or `1e-1` means the `float` that is spelled so, and a finer number is compared as a `double`, wherever it stands.
It is refused if that cannot be exact, as where a `double` should equal `9007199254740993`: write `::DOUBLE` for the nearest.
A whole number or a decimal that comes from columns is compared with a `float` in the same way, and with a `double` as the nearest `double`.
In `USING`, `INTERSECT`, `nullif` and tuples, DuckDB makes it a `float`, so a sum such as `n + 0.00000001` fails there if it would lose digits.
A `TIMESTAMP` with an offset is refused: write `TIMESTAMPTZ`. So is a quoted value whose rounding could change a comparison, as in `day >= '2026-12-01 08:00'`.

## Several rows with one key

With `--newest-by`, each row acts as if it were merged by itself, so partial updates add up and a delete discards what came before it.
But older rows never keep out one that gives all of their fields, a second delete inserts nothing, and `--only-insert` adds up all of a new key's rows.

If a column that only the source has is text, `--newest-by` takes only forms that sort: plain words, or at one length digits, hexadecimal numbers, UUIDs, ULIDs, a counter after a fixed word, or times that begin with the greatest unit.
`__v` is the source's own field beside a `v`, and is refused if only the table has that `v`.
