# Keeping files off Spark's driver

A connector usually lists files on the driver in three places: when it plans, when it finds which files a `MERGE` must
rewrite, and when it commits. The alternatives below were weighed on paper, and only the chosen ones were built.

## Planning

A task is a key range at a pinned version, and the executor fetches its files. Spark 4.1.4 with the bundled jar and two executor
processes; the driver's heap after a full collection, before and after planning `SELECT *`, with the plan kept:

| Files | Tasks | Planning | Heap grew by |
| --- | --- | --- | --- |
| 20,000 | 12 | 41 ms | 171 KiB |
| 200,000 | 40 | 70 ms | 477 KiB |
| 2,000,000 | 400 | 204 ms | 531 KiB |
| 6,000,000 | 1,200 | 128 ms | 790 KiB |

## Choosing the files to rewrite

Spark narrows a rewrite by collecting the distinct values of one metadata column on the driver.

| Column | Cost |
| --- | --- |
| None | Every file that the condition cannot rule out is rewritten: the whole table, for a merge on a key |
| The path | Exact, but it is a list of files on the driver: 2M of them for the main job's merge |
| The split | Small, but one match rewrites 5,000 files |
| 20 bits of the path's hash (chosen) | At most 2^20 numbers. Each matching file drags along about one candidate in a million |

The false matches are rewritten unchanged, so they cost time and never rows. They matter only for a merge that prunes nothing
in a very large table: at 60M candidates, each matching file brings about 57 others.

## Committing

| Option | Trouble |
| --- | --- |
| Ledgerline's merges, with one task for each of Spark's | The first result counts there, while Spark may rerun a stage and want the later one. Merges also have no epoch for streams |
| Handles, committed with a read version (chosen) | The driver holds one for each task, so runs over 2 KiB are put in the store |

A second job writes the removes, by fetching the same ranges again. `TRUNCATE` of 2M files took 6.4 s, and the driver's heap after
it was within 1 MiB of what it was before. A commit may name 2,048 runs, which the first version overlooked: executors now merge the runs of a wide job, 32 at a time.

## What Spark does unasked

- It runs a `MERGE` that only inserts as a plain append, and two of those could add one key twice. A table that is scanned
  and then appended to in one statement therefore commits with its read version.
- It reloads tables that report a version just before running a plan. That keeps views current, but would hide that scan from the write, so a
  write's target reports none.

## Checked against Delta on Spark

Besides the tests, 26 Delta tables from Delta's own projects were imported and read through the connector. 24 gave the same rows as
Delta 4.4.1 on Spark, and Delta could not read one. For `compacted-log-files-table`, Delta gave 23 rows and Ledgerline 5. Delta gives
the same 5 once that table's compacted log files are taken away.

## What is refused

- A scan refuses a file that stores a column as another type (but for a narrower number), a null in a `NOT NULL` column, an `INT96` that is
  finer than a microsecond, or a time before 1900 in the legacy calendar of Spark before 3.2.
- `MERGE`, `UPDATE` and `DELETE` refuse a file with values in a column that the table lacks, and a table with a column that Spark names itself, such as
  `__row_operation`. Use the [row commands](../docs/rows.md).
- A `MERGE` plans by at most 20M values a column, and by no floating-point or `CHAR` column. If its source may come from the target, or it states a `readVersion`, keys do not narrow its conflicts.
- An `UPDATE` with a subquery is refused if a UDF, or something that may vary between runs, depends on the row. Use `MERGE`.

Spark drops options on a temporary view or `WITH` query, so a read of one takes none, and a frame is written to a view by `writeTo`, not by `insertInto`.
A write through a view is refused if that filters the rows, changes a tested column or names a version.

Text that is not UTF-8 and a map with a key twice are refused in any column. A batch that a release before 0.3 committed and did not finish is skipped only if it gives the same rows again. Otherwise its `conflict` says how to go on.
