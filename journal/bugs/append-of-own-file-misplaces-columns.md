# Copying a table's own file with `append` moved values to another column

Fixed. Breaks the remedy that `export`, `verify --data` and the Iceberg catalog give for a file that they refuse.

**Found by** the independent test of the operator's tools.

**How it showed.** In Delta Lake, `price` was renamed to `price_nok` and a new `price` was added. After the import, "Copy its rows with 'ledgerline append', and remove it" moved each old price into the new column. The same remedy was refused for a table that was created with column mapping, for a file without its partition columns, and for a file in S3.

**Cause.** `append` matched every input by the names that the table shows. A table's own file has physical names, and its partition values are in the log.

**Fix.** An input whose path or URL is that of a live file is read as `optimize` reads it. Where the names would mislead, a removed file and a copy with a live file's name and size are refused. `--register` now says under which name the table stores a column, where it used to say that the table lacks it.

**Test.** `OwnFilesTest`.

**Cost.** One small plan for each input under the table's folder or root. Some Parquet input costs [a listing of the table's files](parquet-append-listed-every-file.md). A copy under another file name is ordinary input: nothing tells it from new rows.
