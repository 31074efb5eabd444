# Real manifests for any Iceberg engine

## The problem

The [first catalog](iceberg-catalog.md) plans on the server, which only Iceberg for Java and PyIceberg can use. Stock Trino, ClickHouse, Polars' own reader and Spark 3.5 could not read at all.
A prototype showed that they read manifests which are made from runs. It also showed the danger: Trino's `remove_orphan_files` deleted the table's log.

## Choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| When to write | after each commit; at a load; on a timer | At a load. Only that is fresh without costing the tables that nobody reads this way |
| The unit | a part of 65,536 rows; 4,096 rows; 512 | 4,096 rows of a run, with the short runs together. In the prototype, 50 commits dirtied 96% of 1M files by part, and 512 rows made a list of 117,000 for 60M |
| Who knows what is stored | the log; names from content, shared by all; each process alone | Each process. The log would need a record for each load, and a new format. With shared names, one coordinator can reuse a file while another deletes it. The price is a copy for each coordinator, and a cold load after a restart |
| Deleting | counting references; generations | A generation serves for an hour and has its expiry in its name, so whoever sweeps needs no state. All manifests are therefore written anew each hour |
| Noticing a deletion | a look at each file; at one marker | The marker, after the writes. Erasure deletes markers first, so a load either is seen by it or cleans up after itself. One that dies in between leaves files until they expire |
| Deleted rows | format 3's vectors; position deletes | Position deletes, since ClickHouse refuses vectors. One file for each data file, delta-encoded, and reused while its vector stays |
| History | a chain of snapshots with their differences; none | None. A chain must be shared by all coordinators, so it needs the log. Earlier versions are reached by name, and readers of changes fail |
| A lagging snapshot and vacuum | a pin; a lag of at most half the retention | The second. A pin is a write to the log for each publication, and a reader that is overtaken only fails |
| A misleading file | refuse the load; list it under a missing name | The missing name, which carries the reason. Scans that prune the file still work |

## Keeping maintenance out

Either of two things stops a removal of orphans. The location holds no data, and the snapshot has a parent whose list does not exist.
`gc.enabled=false` stops Spark, but not Trino. The folders for writing have a scheme that no engine knows.

The location was first a folder that never holds anything. ClickHouse then failed, since it looks for the metadata file below the location. Giving it the real folder was no option:
by its source, `DROP TABLE` with `iceberg_delete_data_on_drop` deletes everything there without asking the catalog. So the location holds the metadata files and the markers, and emptying it only makes coordinators write again.

The first test of Trino's removal passed even with both guards taken out, because the tests' S3 server failed that command anyway. It now runs in a directory.

## What real clients showed

- **Trino gave the rows of a null partition for `region <> 'a/b'`.** We had left out the statistics of partition columns as redundant. But to Iceberg a null partition is less than any value,
  Trino does not check such a filter again, and on its own tables the null counts hide that. Entries now state them.
- **PyIceberg 0.11 reads a double in a manifest as a float**, and pruned the partition 0.1 from `p = 0.1`. Such a table is refused to it.
- Trino takes no `@` in a name, and no location without a scheme. ClickHouse wants a metadata file's name to begin with a number.
- A lag that was unset and set again brought its old publication back. A fresh load now deletes those.

## Times

One coordinator of 1 GiB on four cores, tables from `synth` with 40 columns, and `loads.py`. Each figure is one run on a shared host.

The roofline of a load on the distant store is four round trips in turn: the proof, the manifests, their list, and the marker. That is about 200 ms at the medians.
A whole rewrite of about 30,000 files took 450 ms of processor time, of which deflate had 40%. No faster compression is read by every engine.

| Change | Before | After |
| --- | --- | --- |
| Remembering checked files by path, size and time, and not by run and row. Measured at 500 new files a second that do not state `conforms`; directory, p50 | 94 ms | 40 |
| The same on the distant store | 8.1 s | 5.9 s |
| Manifests of 384 KB in place of 1 MB, paths without strings, and stores beside the encoding: p99 of another table's plans, while 100,000 files are rewritten without a pause | 51, 126, 157 ms | 31, 34, 25 |
| …that table's commits | 53, 100, 197 | 33, 30, 28 |
| …the same runs' plans without any loads, taken alternately | 16, 21, 30 | 29, 21, 27 |
| …and their commits | 17, 12, 23 | 26, 20, 16 |

The last change has three parts, which were not timed apart, and the host grew busier during the runs before it. In a new process, whose code is not yet compiled, the first such run had 123 and 293 ms.
The benchmark's files do not exist, and an absent file costs three requests. So 64 readers check about 500 a second on the distant store, which is the rate of ingest. Real files cost one request, and were not timed.
Remembering only absent files, by run, came first and was dropped untimed (e8c85a4b), since real files were still read again after each fold.

## Not done

- A packed table under ingest only just loads in 0.3 s on the distant store, and its hourly rewrite takes longer. Storing the list beside the manifests would save a round trip.
- Workers do not write manifests, so each coordinator that is asked writes a large table's by itself.
- DuckDB's Iceberg extension was not to be had, so DuckDB is untried.

## The rules in full

Manifests have bounds for up to 100 columns, and for fewer as the table grows: 32 at 30,000 files, 8 at 100,000, and 4 from 131,072. Partition, key, index and clustering columns always have them.

A load may then miss the commits of that last period, or of half the retention if that is shorter. Loads never go back to an earlier version, at any coordinator. Other reads stay fresh.
Once half of the lag is used, a load starts the next manifests in the background. A load that finds none waits 25 s for them and then gets 503, while the work goes on.

The coordinator reads the footer of each file that [is not known to conform](../docs/iceberg.md#files-that-iceberg-would-misread), once in each process.
A new file without a `modificationTime` is read again after each fold and compaction, so busy writers should state that, or `conforms`. It lists a file that the client
may misread under a name that does not exist, such as `…/absent/refused-since-it-has-the-Parquet-field-ids-of-another-table-…/part-7.parquet`.
So a scan that needs that file fails, whichever columns it reads. [Replace the file](../docs/input-files.md#replacing-a-refused-file).

| A file has | It is refused to |
| --- | --- |
| other field ids or types, another letter case, a false footer, or another partition value | all |
| no field ids, and a struct, a renamed column or a column out of the table's order | all but PyIceberg, Polars, and clients that send `Ledgerline-Name-Mapping: true`. Send that only from Spark and Trino |
| no partition column, or a null list or map of structs | PyIceberg and Polars |
| `#` or `?` in its name, on S3 | all |

Manifests lie under `_ledgerline/iceberg/manifests/` in the table's folder. Each coordinator writes its own, and all anew after an hour or a restart, so a full store refuses loads.
They expire after four hours and the lag. A later load, the log's cleanup or vacuum then deletes them. Backups leave them out.
