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
