# Importing a Delta log in fixed memory

## Why not Delta Kernel

Kernel lists a table's live files, but it keeps every path since the last checkpoint in hash sets, gives no statistics
for a checkpoint that holds them only as structs, and hides removals. The import needs all three, so it reads the log itself.

| reader of checkpoints | why not, or why |
| --- | --- |
| DuckDB | native memory beside the JVM's, outside `--memory` |
| parquet-java's file reader | loads a whole row group first; a writer may put a million files in one |
| **parquet-java's record assembly over our own page source** | one page of each column at a time; 150 lines |

Only the last was built.

## Two passes

The first pass sorts just the keys, each with its action's address and age, and leaves a bitmap of superseded actions.
The second feeds the others to the ordinary commit sort. One pass with "newest wins" would carry dead statistics through
the spills, and would need a sort that allows a path twice.

Delta identifies a file by path and deletion vector. Naming the rewritten copy after both makes Ledgerline's path that
same identity. A later `remove` then names the right copy with no table of renames, and a retry finds its copy already there.

## Measurements

Four pinned cores of an AMD EPYC whose 32 cores had a load of 25 to 65; single runs; warm page cache; time and peak RSS
from GNU time around `./ledgerline import` or `export`. Table A has 5M live files with 40 columns of statistics, and
1.75M removals: a 38-part checkpoint written by DuckDB (Snappy, JSON and struct statistics) and 100 commits of 5,000
adds, 6.7 GB in all. Table B is the export of A: 39 sidecars, 2.1 GB.

| work | wall | CPU | peak RSS |
| --- | --- | --- | --- |
| import A, one large page at a time (933173d; with a profiler attached) | 121 s | 208 s | 859 MiB |
| **import A, two at a time** (f883c3f) | 98 s | 220 s | 850 MiB |
| Kernel 4.4.1 lists A's paths, without statistics, 600 MiB heap: first, second time | 17.6 s, 13.0 s | | 765 MiB |
| import again after one more commit of 5,000 adds | 3.5 s | | 201 MiB |
| export | 31 s | | 850 MiB |
| Kernel lists B; the count, and that of a filtered scan, matched brute force | 9.6 s | | 505 MiB |
| import B | 103 s | 169 s | 863 MiB |
| import B with `--memory 256MiB` | 332 s | 289 s | 197 MiB |

So the import takes six times as long as Kernel's listing, which reads none of the statistics. A fifth of its CPU checks
that each `stats` string is well-formed JSON before the real parse. That stayed: Delta's readers tolerate a malformed
string, and one such string must not stop a migration.

## Wrong guesses

- **A page is small.** DuckDB wrote each row group's statistics as one page, 107 MiB with its compressed copy. Readers now
  take turns at a third of the heap, and a page that cannot fit is refused with the remedy. Table A cannot be imported in 256 MiB.
- **A log compaction names each file once.** The protocol says so, but those in delta-kernel-rs's
  `compacted-log-files-table` list their commits' actions unreconciled, newest first. The first test run failed on that
  table because its judge was wrong: Delta on Spark 4.4.1 read the compactions and listed six files without deletion
  vectors, where Kernel and delta-rs find two live files in all. The import had preferred the commits, and was right, but
  would have made Spark's mistake had they been gone. Now the first action in a compaction counts. The test turns off
  Spark's use of compactions, and checks Spark's list against the hash on which the other two agree.
- **Decimal bounds are exact.** delta-rs's writer holds them as `f64`, and prints whole ones through `i64`. A bound is kept
  only if it is short enough to survive that, or too long to have come from it.

## Meaning that the log does not carry

A timestamp partition value without an offset is in the writer's zone, says the protocol. Taking it as UTC shifts every
row of a table that Spark wrote in Oslo. The zone is not in the log, and the column is not in the data files, so the import
refuses until it is told. One of the 26 public tables has such values. Collations and `CHAR(n)` are refused because a
condition would find other rows than it does in Spark. Rules for writers change no stored row, so they are only named.

## An export that delta-rs reads

delta-rs 1.5 refuses the `v2Checkpoint` feature, so the export writes a classic checkpoint.

| option | why not, or why |
| --- | --- |
| one JSON commit | needs a log from version 0, and readers hold its paths in memory |
| one Parquet file | one core writes it, and the writer holds a footer that grows with the table |
| parts, with files hashed by path as the protocol asks | a pass over the table for each part, or one more sort |
| **parts, each a range of rows** | the same streaming as the sidecars had |

The protocol wants the hashing so that writers who overwrite each other's parts write the same ones. An export never
overwrites a part, and Spark, Kernel and delta-rs do not rely on it.

We guessed that the checkpoint was the only obstacle. Running the readers showed more:

- delta-rs turns a bound that is missing beside others into `column >= null`, and a filter on that column then finds no
  rows, with no error. A maximum of NaN and a missing null count do the same. Filling in a type's extremes would keep more
  pruning, but Spark can answer `MIN` and `MAX` from statistics. So such a file loses that whole set of bounds.
- A space in a column's name turned column mapping on, which delta-rs refuses. Spark reads and appends without it.
- delta-rs joins every path to the table's folder, whether it is `file:///a`, `/a` or `../a`. Only an export into the
  table's own folder can serve it.

An export of 2M files with 40 columns and `--memory 256MiB` wrote 21 parts in 90 s on a busy machine, with a peak RSS
of 217 MiB.

## The details as built

### Import

| in Delta | in Ledgerline |
| --- | --- |
| classic, multi-part and V2 checkpoints | the newest whole one is read; a half-written one is passed over |
| log compactions | read where the commits themselves are gone |
| paths | URL-decoded once |
| statistics, as JSON or as structs | kept, except as listed below |
| column mapping | kept in the fields' `metadata`; actions and conditions use the display names |
| a file with a deletion vector | copied to the table's folder without the deleted rows, as `NAME.<id>.parquet` |
| unexpired removals | removal records, dated at the first import |
| `delta.deletedFileRetentionDuration` | `retention` |
| a timestamp partition value without an offset | read in the zone that `--writer-time-zone` names. One that occurs twice or never there is refused |
| constraints, invariants, `VARCHAR` lengths, defaults, generated and identity columns, `delta.appendOnly` | not applied to new rows. The import names each one, so that your writers can take it over |
| history, the change data feed, row ids, clustering, streaming writers' `txn` ids, other table properties | not carried over |

Some writers get certain statistics wrong, and a log does not say reliably who wrote it. These are left out or widened,
which costs pruning and never rows:

| statistic | becomes |
| --- | --- |
| the maximum of a `float` or `double`, which may ignore NaN | left out |
| a `decimal` bound that may have passed through a `double`: of over 15 digits, or at a scale over 22 | left out, or widened by the greatest rounding error |
| a `binary` bound, a `timestamp` bound without an offset, anything malformed | left out |
| a `timestamp` bound before 1973, whose offset may have lost its seconds | widened by a minute |
| the null count of an array or a map | left out |
| a null count that equals the number of records, in a file without any bounds | left out, since Polars can count too many |
| in a table with an array or a map, the null count of a column named like a part of one, such as `key` or `value` | left out, since delta-rs overwrites it |
| a string maximum that ends in U+FFFD, with which older writers mark a cut | shortened by that mark, since an emoji sorts above it |

If `verify --data` finds false statistics in imported files, pause the table's writers and run the import with
`--mend-statistics`. That applies these rules to the imported files again, and leaves out statistics that contradict each
other, as one version that changes no row. It works on a table with commits of its own, and does not read the
Delta log.

### An export's statistics

An export leaves out statistics that contradict each other, `binary` bounds
and a maximum of NaN. If a file lacks the minimum, the maximum or the null count of one of its first 32 columns, it loses
all its minimums, all its maximums or both, because delta-rs would otherwise drop its rows from filters on that column.

A committed bound need not be a value of its file, so all statistics say `"tightBounds":false`. Spark ignores that when it
answers `MIN` and `MAX` from bounds, so a file loses its maximums unless its footer confirms its bounds for integers, floats
and dates. So does one file in each part of the checkpoint.

## What is kept and refused

| In Delta | In Ledgerline |
| --- | --- |
| Comments, column mapping, unexpired removals, `delta.deletedFileRetentionDuration` | Kept |
| A file with a deletion vector | Copied to the table's folder without the deleted rows |
| Statistics | Kept, except those that some writers get wrong, which are left out or widened. These include the maxima of floats, bounds of wide decimals, and null counts of arrays |
| Constraints, `VARCHAR` lengths, defaults, generated and identity columns, `delta.appendOnly` | Not applied to new rows. The import names each one |
| History, the change data feed, row ids, clustering, streams' `txn` ids, other properties | Not carried over. The import names each `delta.` setting |

If `verify --data` finds false statistics in imported files, pause the writers and run the import with `--mend-statistics`. That changes no row, and works at any time.

| The import refuses | Remedy |
| --- | --- |
| A reader feature other than `columnMapping`, `deletionVectors`, `timestampNtz`, `v2Checkpoint`, `vacuumProtocolCheck`, `variantType` and `variantShredding`; a commit coordinator; a redirect | Drop the feature in Delta, or copy the rows to a table without it |
| A timestamp partition value without an offset | Pass `--writer-time-zone`: Spark's session zone, or `UTC` for delta-rs |
| Such a value in an hour that the zone repeats or skips | Rewrite that partition with a Delta that writes UTC, or pass a fixed offset that fits all values |
| A column with a collation, or of the type `CHAR(n)`, `variant` or `void` | Change the column, or copy the rows |
| A live file outside the folder, as in a shallow clone | Import a deep copy |
| Mapping by id, where a file's column names are not the physical names | Rewrite that file in Delta |
| A gap or damage in the log | Repair it in Delta |
| A Parquet page over a third of the heap | Raise `--memory` |
