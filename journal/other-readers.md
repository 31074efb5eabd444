# Files that other engines misread

The row commands convert a foreign file's values exactly or refuse them. Spark, Iceberg's clients and Delta's readers open the same files themselves, so none of that helped them.
The rules about writers and types therefore moved into `parquet`, where the connector, the catalog and the export share them.

| Way out | What it opens | What it does |
| --- | --- | --- |
| Iceberg catalog | It already read each planned footer up to its schema. The writer's name and Spark's keys come after the row groups, so it now reads to the end, in chunks | Refuses wrong types, old values in the legacy calendar, and filters on old Arrow's decimals |
| Spark connector | One more ranged read for each file | Refuses wrong types. Skips no row groups in a task that has an unreliable footer. Spark converts its own calendar |
| Delta export | Every footer up to 20,000 files. Beyond that, only the files that their entries do not clear | Refuses the same as the catalog |

Refusing every legacy file would refuse all that Spark 2 ever wrote, though almost none of it is older than 1900. The footer cannot tell, since INT96 has no usable bounds, so the committed minimum decides.

The catalog refuses only the one known fault in bounds. The row commands distrust all but three writers, but they lose only speed by it, while a refusal would shut out every file from Polars or delta-rs.

I meant to leave types out of the export, expecting Delta's readers to fail on them. Polars and delta-rs's Arrow reader do, but its DataFusion reader gave 1 for a stored 1.5, and 1.23 for 1.234.
Opening every file would take a request for each of up to tens of millions, in a command that otherwise reads only the log. So a large table is not checked for types, and the command says that `verify --data` does it.
The pass over the entries took an export of 500,000 files from 21.4 to 24.7 core-seconds, in one run each.

## Polars and partition values

I wrote some forty small Delta logs by hand, and read each with delta-rs 1.5 (through Arrow and through DataFusion) and Polars 1.44. delta-rs was right or failed on all of them, absolute URIs included. Polars never looks at the log's values:

| The path | Polars gives |
| --- | --- |
| has the value in a `column=value/` folder, escaped or not | the value |
| has another value there, such as `null`, nothing, or a timestamp in the writer's zone | the folder's value, even if the file holds the column |
| has no such folder, or one with a second `=` | the file's own column, or else null |
| has folders for other columns, or only some files have folders, or it is absolute | an error |

| Option | Flaw |
| --- | --- |
| Refuse the export | It is a valid Delta table, which Spark and Kernel read rightly, and the export is the way out of Ledgerline |
| Name such files by absolute URI, which Polars cannot open | Polars prunes by the path before it opens anything, so a filter could still lose rows |
| Copy the files into the right folders | An export would cost as much as the data |
| Turn column mapping on, with unchanged names | Chosen. Polars refuses it today, and a reader that supports it cannot rely on paths. delta-rs's Arrow reader refuses it too, though it would have been right |

## The details as built

### Files that are refused

Ledgerline finds a file's columns by name, in any letter case. Iceberg goes by Parquet field id if the file has any, and
otherwise by exact name. So before it sends a page of a plan, the coordinator reads the footers of that page's files, and
refuses the plan, naming the file and the column, if the two would differ. This concerns files that you committed
yourself or imported. Ledgerline's own files have the table's ids, and `append --register` refuses others.

| A file has | The plan is |
| --- | --- |
| no ids, and the table's spelling of its names | served |
| the table's ids | served |
| other ids, ids on only some columns, or a name in another letter case | refused. `append` the file, which copies its rows, and then remove it |
| a column of another type than the table's, unless it is a narrower number of the same kind | refused if the scan uses that column, with the same remedy |
| Spark's legacy calendar, and statistics that do not rule out a date before 1582 or a timestamp before 1900 | the same |
| another id on a member of an array or a map, or a repeated field that is not marked as a list | the same |
| timestamps in milliseconds; a `string` stored as binary, or the reverse; binary of a fixed length | the same for Java clients, and served to PyIceberg |
| an INT96 timestamp, Spark's default, before 1677 or after 2262. Where committed bounds leave that open, the coordinator reads the column | the same for PyIceberg, and served to Java clients |
| a partition column with another value than was committed. Where the footer leaves that open, as for floating point, the coordinator reads the column | refused if the scan uses that column |
| such an open column that is boolean, or has a `DELTA` encoding, Brotli or Hadoop's LZ4 | the same for PyIceberg, and served to Java clients unless a partition value is NaN |
| decimals stored as bytes, unless by parquet-mr, Arrow 4.0 or later, parquet-rs, delta-rs or DuckDB. Other writers have given them false bounds | refused if the scan filters on that column |
| a row group whose footer falsely counts only nulls in a column, as Polars can write it | refused if the scan filters on that column |
| a categorical column that is null throughout a row group | refused if PyIceberg filters on it with `IS NULL`, for which pyarrow skips those rows |

`verify --data` lists these files, except those that are refused for their ids, for
missing statistics or for row groups of nulls.

The check costs one ranged read for each file that the coordinator has not checked lately, so coordinators need to read an imported
table's `root`. It skips a file whose `stats` have `numRecords` and `"conforms":true`. That is believed, and says that the file has the table's field ids,
types and partition values, no other column, and a true footer. Ledgerline's writers and the catalog's appends set it.

### Readers that go by position

Iceberg's generic (`IcebergGenerics`), Arrow and Flink readers ignore a table's name mapping, and take the columns of a
file without field ids by position. Where that would give a wrong value for a column that the scan selects or filters on,
the scan fails. Spark 4.1 and PyIceberg apply the mapping, and read all of these files.

| In a file without ids, the column | Such a reader | Remedy |
| --- | --- | --- |
| is at the table's position for it, or is past the file's last column and not in the file | reads it | |
| is out of order, or is at or after a gap, such as the partition column that Delta leaves out | fails | copy the file's rows with `append`, and remove the file |
| holds a struct, or has a column mapping id other than its position | fails | the same |

No Java client names its engine, so what becomes of such a file depends on what the client sends.

| The request | Comes from | The file is | A reader by position fails with |
| --- | --- | --- | --- |
| names a snapshot and ignores letter case | Spark 4.1; Flink with time travel or a stream's first scan; the others with both options set | served with an empty delete file that only Spark can apply | `Cannot find required field for ID 0`, or from the Arrow reader `Cannot read files that require applying delete files` |
| has the catalog property `header.Ledgerline-Name-Mapping=true` | a Spark that the first row does not cover | the same | the same |
| is any other | the three readers by default; Spark with `spark.sql.caseSensitive`; Spark before 4.1 | refused | a message that names the file |

To learn which file lies behind an error of the first row, read `table@VERSION` without time travel.

Flink fails on these files even where it has the name mapping, since its requests do not show that.

The empty delete file changes no result in Spark, but it has costs:

- Spark opens the files to answer `count(*)` if the table has any such file, and tests each of their rows. On 20M rows, that
  took 0.3 s of processor time for a count, and added up to half to a sum.
- The coordinator writes two small files to the table's `_ledgerline/iceberg/` when a plan first needs them. Spark's
  executors must be able to read them, even if all data files lie under an imported `root`.
