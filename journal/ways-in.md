# Importing folders and Iceberg tables

**The problem.** A trial by a would-be user could adopt only Delta tables. A folder went through delta-rs first, and an Iceberg table had to be rewritten. On S3 an import managed 100 to 300 files a second, or 58 hours for 60M.

## Two passes, and one commit

A folder's schema is known only after its last footer, and so are the names under which an Iceberg table's files hold each field. So the first pass reads every footer and spills what it found, and the second makes the table, the spares and the commit.
Bounds are gathered by the file's own leaves, so no footer is read twice.

| Option | Why not |
| --- | --- |
| Commit in batches, which resumes by itself | A killed import leaves half a table that passes for whole, and a late refusal must drop a table that others may have read |
| Take Iceberg's bounds from its manifests | The footers must be read anyway, for the names |
| Keep the first pass's findings in the store, to resume it too | They hold bounds, so vacuum, backup and erasure would have to know them, and the table's folder does not exist yet. A killed import repeats one GET for each file instead |
| Sort all files again and take the difference, as for Delta | A catch-up would read every footer. It looks the listed paths up in the table instead |
| Overlap the two passes | The spares lie in the table's folder, which its creation chooses |

## Iceberg's names

Iceberg finds a field by its id, and Ledgerline by one physical name. After a rename with writes on both sides, no one name serves.
Each field gets the name that most bytes have for it, and the other files are copied with another footer, which decodes no page. Refusing was simpler, but any old table has had a rename.
A table whose names all end up as shown, with no dropped field in its files, gets no mapping, so that its export stays open to Polars.

Position deletes and vectors become copies, as Delta's do. Ledgerline's own vectors would copy nothing, but hold 64 KiB and close the table to some readers. Equality deletes need a join, and are refused.

## A folder's writers use names again

The first version took Delta's terms as they were, and only the manual asked writers not to reuse a name. An independent test wrote `a.parquet` again: queries gave the new rows under the old bounds, and a second import replaced the spare, which lost version 1.

- Plans name the spare. They first named the original while it had the entry's size and time, which [left a gap](bugs/linked-file-is-written-into.md).
- A path that any version has had comes in as a copy under a name of its own.
- A hard link shares an overwrite, so only a file with a UUID in its name is linked. Copying all would double a local lake that Spark wrote, for nothing.

What is left: a linked file can be written into.

The same test found that comparing a stored partition column with its folder by the footer's bounds let other values pass. The check that reads the pages where the footer proves nothing existed already, and is used now.

With `--no-copies` such a file was read in its namesake's place, so that option now counts only if every name has a UUID. And the spare of a file that left the source between a killed run and the next was in no record, where erasure missed it. The next run commits its path as removed.

## Speed on S3

**The limit.** By reading the code: each spare took five requests in turn (HEAD of the original; HEAD and GET of the absent copy; GET; PUT), on 32 threads, in batches that each waited for their slowest. At the distant store's mean of about 33 ms a read and 60 ms a write, that is 170 files a second.
Now a spare is one `CopyObject`, tied to the listed ETag, and a footer one GET, each on 160 threads. The roofline is 4,800 footers and 2,600 copies a second: 2,600 files for Delta, and 1,700 for a folder. Amazon allows one prefix 5,500 and 3,500.

`verification/peers/src/main/python/imports.py` times it, on files of 40 columns and 100 rows, with MinIO in memory behind the distant profile. The machine was shared, and each row is one run.

| Build | Source | Files | Cores | Seconds | Files a second |
| --- | --- | --- | --- | --- | --- |
| Server's copies, one batch at a time | folder | 20,000 | 9 | 52, and 39 | 390, and 510 |
| The same | Delta | 20,000 | 9 | 29 | 690 |
| Two batches overlap | folder | 20,000 | shared | 30 | 670 |
| The same | folder | 100,000 | shared, load over 120 | 275 | 360 |
| The same | folder | 100,000 | 9, load over 300 on the others | 193 | 520 |
| The same | Delta | 100,000 | likewise | 103 | 970 |
| The same | folder | 100,000 | shared, load about 90 | 105 | 950 |

In the last run the passes went at 3,600 footers and 2,400 copies a second, and about 30 s went on starting, making the table and committing. MinIO took 4.5 cores, and the import 2 to 3.

So ten times the earlier rate is shown for the copying pass, and not for a whole import. The earlier build was not timed beside this one, and no change was timed alternately.
Left to gain: the commit's check of the spares by listings, about 10 s in that run, and a second set of connections for a store that allows more.

## Every refusal

### A folder

Folders named `column=value` become partition columns, and all files must lie in the same ones. Escapes are decoded, `+` stays, and `__HIVE_DEFAULT_PARTITION__` is null.
Such a column is a `long`, `date` or `boolean` if all its values spell back as they are, and otherwise a `string`, so `007` stays apart from `7`. If the files hold it too, it has their type.

The table has every column and field that any file has, in its widest type. It is null where a file lacks it.
Names that begin with `_` or `.`, `.crc` files and files without rows are passed over.

A folder's writers may use a name again, as `part-0.parquet`. So only a file with a UUID in its name is linked, and any other is copied. `--no-copies` counts only if all names have one.
Plans name the link or the copy, not the original, which the property `rootReusesNames` asks for. A later run takes the new file in as a copy under a name of its own.
Do not write into a linked file.

| The import refuses | Remedy |
| --- | --- |
| Any other file that is not Parquet | `--skip '**.txt'` leaves out the paths that match |
| A column of a refused type, or in two letter cases, or in types of which neither widens to the other | Skip those files, and `append` them afterwards, which converts their values |
| A partition value that is empty or not UTF-8; a file whose column contradicts its folder; files in other partition folders than the rest | The same |
| The folder of a Delta, Iceberg, Hudi or Ledgerline table, or of a Spark stream, where not all files are live | Import it as what it is, or copy its rows with Spark |

### An Iceberg table

Give the metadata file that the table's catalog names now. The import takes its current snapshot and columns, in formats 1 to 3. The root is the table's folder or, if data files lie outside that, the innermost one that holds them all.

| In Iceberg | In Ledgerline |
| --- | --- |
| Field ids, `required`, comments | Kept |
| Identity partitions | Kept, if all files have them and no value is binary or empty text |
| Other partitions, such as `days(ts)` | Named, and not kept. Bounds prune instead |
| Renamed, swapped, dropped and re-added columns | Each is stored under the name that most bytes have for it. A file that differs is copied to the table's folder with another footer |
| A file with position deletes or a deletion vector | Copied to the table's folder without the deleted rows |
| Files without field ids | Read by the table's name mapping |
| History, branches, sort orders, defaults for new rows, other properties | Not carried over |

| The import refuses | Remedy in Iceberg |
| --- | --- |
| Equality deletes that are newer than some data file; position deletes in Avro or ORC | `rewrite_data_files`, with `delete-file-threshold` 1 and `remove-dangling-deletes` |
| Position deletes beyond a quarter of the heap, at two bytes a row | The same, or raise `--memory` |
| Data files in Avro or ORC; a file that lacks a column with an `initial-default` | Rewrite those files as Parquet |
| `uuid`, `time`, nanoseconds, `variant` and geometry; encryption | Change the column, or copy the rows with Spark |
