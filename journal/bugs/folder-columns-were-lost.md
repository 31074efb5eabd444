# Columns in folders' names were lost

Fixed. Found by trying another project's bug report on this one.

**How it showed.** `append` of `in/day=…/hub=…/*.parquet` made a table without `day` and `hub`, or stored nulls in them. `merge` and `--register` had the same gap.

**Cause.** Only `--register` looked at folders, and only for partition columns.

| Option | Verdict |
| --- | --- |
| DuckDB's `hive_partitioning` | Text files do not pass through it. It lets a folder override a file's own column, and ignores all folders if one file lacks one |
| Take every folder | A landing folder such as `run=7` would become a column, or stop a job. In a merge, `status=pending/` would overwrite stored values |
| Refuse every such folder until an option says | Stops jobs that lose nothing |
| **Take a folder where it can mean one thing, and otherwise refuse** | Chosen. [The manual](../../docs/input-files.md#columns-in-folders-names) has the cases |

**Fix.** `HiveFolders` decodes names and chooses a new column's type, never one that joins two names: `1.10` and `007` stay text. `Folders` and `FolderValues` decide which count, for Parquet and text alike.

**Test.** `FolderColumnsTest`, and the model test.

**Left as it is.** `query` is DuckDB's SQL, and already read these columns, unless its files lie under different folders.
