# An Iceberg catalog with no manifests

## The problem

Stock Iceberg clients should read a table that has no manifests, millions of versions and 60M files, from a coordinator
that may keep nothing for a plan. The coordinator loads no Iceberg code. The JSON was written from the parsers in
Iceberg 1.12's source, and is checked with its client and with Spark against `query`.

## Choices

| Question | Options | Choice and reason |
| --- | --- | --- |
| Pages | a cursor kept on the coordinator; a token that says everything | The token: table id, version, filter and a range of paths. Any coordinator serves it, and nothing expires. The list of tokens is held to about 1 MiB by making pages longer, which costs nothing since they are streamed |
| Residual filter | `true`, which is enough for Spark; the client's filter | The filter. Iceberg's generic reader filters rows by the residual alone, so `true` would give it wrong rows. The cost is a copy in every task |
| Snapshots | all; the newest only; a window | A window of 100, and 1,000 fetched only when a client asks for an older one. `table@version` reaches the rest |
| Missing row count | 0; -1 | -1. Spark answers `count(*)` from these counts, and reads the files only if one is negative. That misled other clients, so the count now [comes from the footer](pyiceberg.md) |

A plan of 1M files gave its 100 tokens in 49 ms, and a page of 2.8 MB took 0.1 s, over TLS from a 256 MiB process.

## What the comparison with `query` found

The first 43 comparisons agreed. Reading the client's source suggested more, and those did not:

- **Spark does not check a filter on partition columns again.** In Iceberg's logic a null is "not equal" to anything, so
  `day <> X OR region = Y` returned the null partition's rows. Dropping those files would have been wrong for Iceberg's
  other clients, and any term that could not be translated would have given wrong rows too. Spark skips its check only
  if every partition spec decides the filter, so the metadata lists a second, empty spec that no file uses. The price is
  that a `count(*)` with a partition filter reads files.
- **The client cannot evaluate all that it sends.** A prefix test on a null partition value throws, and infinity is sent
  as text that does not bind. The residual says the same with a range and with `1e999`.
- **Refusing the commit is too late.** `INSERT` wrote data files, and then failed on the missing manifest list without
  ever asking the catalog. An invalid `write.format.default` now stops it first, with the reason as the format's name.
  `gc.enabled=false` keeps Iceberg's cleanup away from files that it would take for orphans.
- **Snapshots fetched later cannot bring schemas.** Versions beyond the first 100 therefore share the oldest schema of
  those.

## Field ids

Ledgerline's files have since been [given ids](field-ids.md). What follows still holds for files without them.

Iceberg reads by name only when a file has no ids at all. `append` at first wrote Delta's column mapping ids, as Delta's
protocol asks of its own writers. A later reading of the code predicted two wrong answers, and tests showed both:

- A column added after the import has no id, so it read as null from every new file.
- The catalog gave that column the next free id, which Delta may have used for a column that it dropped. Old files then
  showed the dropped column's values in the new one.

Giving every field and element an id would have had to agree between the catalog, `append` and Spark, and for good.
Writing none was less code: exports map by name, and the Spark connector never wrote any. It also made arrays and maps in
new files readable. Ids that the catalog makes up for such a table now start at 2^30.

Not solved: arrays and maps in the files that Delta wrote fail with an error, since their elements have no ids.

### Files that others wrote

A commit never opens a data file, so foreign ids reached Iceberg unchecked. With `a = 10, b = 20` in such a file, Spark
gave `20, 10` for swapped ids, two nulls for unknown ones, and `10, null` where only `a` had an id. A file with no ids
that spelled `b` as `B` gave `10, null` too, since the name mapping is exact.

| Option | Why not, or why |
| --- | --- |
| Give the catalog's columns ids that no file has | Swapped values become nulls, as silently |
| Mark columns as required, so that a miss throws | They may hold nulls, and an added column is rightly missing |
| Check at commit or import | Opens every file of a 60M-file table whether or not Iceberg ever reads it, and misses the tables that exist. A column added later can also claim an id that was harmless |
| Check the files of each page as it is planned | Chosen. The client is about to open the same footers |

Rows that passed are remembered as a bitmap for each run, in the bounded cache. Planning 100,001 files in a directory in
memory took 0.96 s the first time and 0.10 s afterwards. On S3 the first time costs a request a file, 16 at once; that
was not measured. A file that is absent or no Parquet passes, since the client fails on it by itself.

Reading the source showed one more: `IcebergGenerics` passes no name mapping, and numbers a file's columns by position.
With ids given depth first, the columns after a struct read as their neighbours. A column's id is now its position.

### Readers that go by position

That left `IcebergGenerics` wrong for a file without ids whose columns have a gap or another order. With `a = 10, b = 30,
c = 40` in a file that lacked the partition column after `a`, it gave `b = 40, c = null`. Tests with the real reader also
showed it wrong on Ledgerline's own files: a struct read as null, and so did a column added to a table with column mapping.

We had believed that Arrow and Flink use the name mapping, since their source mentions it. A test of the Arrow reader gave
a neighbour's value: it always passes null for the mapping, and takes no partition values from the task. Flink takes the
mapping from a read option and not from the table.

| Option | Why not, or why |
| --- | --- |
| Refuse the plan to all, unless the client sets a header | The only option with no gap, but stock Spark would lose every imported Delta table whose partition column is not the last, and every struct |
| Number the partition columns last | Mends Delta's files and breaks those of `append`, and any file whose ids agree today |
| Field ids in Ledgerline's own files | Does nothing for existing or foreign files. Spark's writer cannot number a list's elements, and a file with only some ids breaks lists in Spark |
| A residual filter that throws | It must name a selected column and throw for every value, and Arrow and Flink do not evaluate it on rows |
| Empty key metadata on the file | Built first. The generic reader opens files through `FileIO.newInputFile(DataFile)`, which refuses key metadata, while Spark asks the encryption manager, which hands the file back. But Arrow and Flink ask it too. Kept for clients that send the header; it costs a warning in Spark's log for each file |
| Refuse, unless the request is like Spark's or has a header | Chosen. Spark 4.1 always names a snapshot and ignores case. By default Flink names none, and the other two do neither |

A file counts only if a selected column is affected, so most scans that were right keep working. Each run's remembered rows
are therefore grouped by the columns that are out of place, and a page's token carries the selected columns as bits. The
exception is a partition column whose position holds another column: the generic reader had it right, and Arrow has not.

The Spark connector now stores partition columns in its files, as `append` does, so its new files have no gap.

### Requests that are the same as Spark's

Flink 2.1 was then run on a local cluster, on a file that held `a, c, b`. It swapped `b` and `c` with `snapshot-id`, with
`as-of-timestamp`, through both of its sources, through a `'connector'='iceberg'` table, and in the first scan of a stream,
which names a snapshot though its user did not. Flink SQL over an Iceberg catalog was right, since it passes a table's
properties on as read options. The Arrow reader sends the same request once both options are set.

All of them and Spark build their requests in one class, so the difference had to be in what they do with a task.

| Option | Why not, or why |
| --- | --- |
| Headers, earlier requests, `use-snapshot-schema`, `stats-fields`, the order of `select` | The same. The engine's name goes out only in metrics reports, which a scan planned by the server never sends |
| A table property that changes one engine's request | There is none. Flink's sources read only the three for split sizes |
| Split offsets, row ids, sequence numbers, further partition specs | Handled by shared code, and no constant makes one engine's conversion throw |
| A file size or a path that only Spark can use | Spark alone passes the size on, so that can only break Spark. All look files up under the path as it was sent |
| Credentials in the plan, which only Spark uses | They can differ by file only on S3, and a directory has none |
| A residual that names a column in another letter case | Would stop Arrow, which always binds by exact case. Not Flink, nor a scan of partition columns or of names without case |
| A task that fails Flink's JSON form of a split | The older source uses Java's serialization, as Spark does |
| A delete on `_deleted` that matches every row | Spark marks such rows and keeps them, and Flink throws. But any reader that obeyed it would lose rows silently |
| An empty equality delete file on a column that only an unused schema has | Chosen. Spark looks for the column in all schemas, Flink and the generic reader in the current one, and Arrow refuses deletes. It is valid Iceberg and deletes nothing, so no client can get a wrong answer from it |

The first try failed in Spark: its executors read the older schemas from the file at `metadata-location`, which had never
existed. That location must change with each version, or `refresh()` keeps the old metadata, and a plan does not say which
version its client loaded. A file for each version would have meant a write for each query, and cleanup. So there is one
file for each table, and each version spells its path differently: `NAME#VERSION/../NAME`. Iceberg's S3 client and Hadoop
both reduce that to `NAME`. Spark read it from a directory and, through `S3FileIO`, from MinIO.

The executors' processor time for 20M rows in one file, as the last of four runs on a busy machine:

| Query | With the header | With the delete file |
| --- | --- | --- |
| `sum` of one column | 383 ms | 468 ms |
| `sum` of three columns | 1,483 ms | 1,486 ms |
| `sum` of a struct's field | 1,242 ms | 1,861 ms |
| `count(*)` | 8 ms | 283 ms |

Spark plans a count with all columns selected, and gives up on the row counts at the first delete file. That request cannot
be told from `SELECT *`.

What remains:

- The errors are Iceberg's own, and name neither the file nor the cause.
- Flink SQL over a catalog, which was right with time travel, now needs the header there as it does elsewhere.
- If a later Flink reader learns to look in older schemas, and still ignores the mapping, it will misread again.
  `StockSparkTest` runs all four readers, and so pins each habit.

## Every refused file

Ledgerline finds a file's columns by name, in any letter case. Iceberg goes by Parquet field id, or by exact name. Files that Ledgerline or Iceberg wrote to the table suit both.
For a file that you committed or imported, the coordinator reads the footer, and refuses the plan if the client would get a wrong value.

| A file has, in a column that the scan uses | It is refused to |
| --- | --- |
| other field ids than the table's, ids on only some columns, or a name in another letter case (in any column) | all |
| another type, but for a narrower number; a repeated field that is not marked as a list | all |
| very old dates or times in Spark's legacy calendar | all |
| another partition value than was committed | all |
| false bounds of decimals or false counts of nulls in its footer, as Polars can write | all that filter on it |
| timestamps in milliseconds; text stored as binary, or the reverse; binary of a fixed length | Java clients |
| no field ids, and a struct or a column out of the table's order, as after a partition column that Delta leaves out | Flink, and Iceberg's generic and Arrow readers, which go by position |
| an `INT96` timestamp outside 1677 to 2262; a partition column that the coordinator cannot decode | PyIceberg |
| a null list or map of structs, which is checked even if the file conforms | PyIceberg |
| 32-bit numbers, and rows that a filter's larger or finer number would misjudge once it is converted to them | PyIceberg |
| a decimal type with fewer digits than a filter's number has | PyIceberg |
| `-0.0` where a list has `0.0`, or the reverse, which is checked even if the file conforms | PyIceberg's `IN` and `NOT IN` |
| no such column, if the filter negates a comparison of it under an `OR` and does not say what holds for its nulls | PyIceberg |
| a categorical column that is null throughout a row group | PyIceberg's `IS NULL` |
| no partition column, and a value that PyIceberg cannot fill in: a decimal, binary, some nulls and zeros, or one that is filtered on but not selected | PyIceberg |

PyIceberg skips row groups by bounds that leave NaN out. So under a filter that NaN meets, such as `kg != 1`, or a list with a zero, a file that may hold that number
comes with an empty deletion vector, and is read whole.

A Java client does not say which engine it is. So a file that would be misread by position is sent with an empty delete file that only Spark can apply, or is refused.

## Loaded tables

- A PyIceberg table whose loaded version has expired may need `refresh()` before it appends.
- PyIceberg is refused a filter on an earlier snapshot if a name in it meant another column then. Read `table@VERSION`.

- A loaded table stays at its version until `refresh()`. A cookie records that, so a proxy must keep cookies and the path, or scans that name no snapshot are refused.
- A Java catalog with a `token` gets another for each table that it loads, which a proxy must pass on. That begins with `ledgerline-derived~`, reaches only that table, and ends with the catalog's token.
- In PyIceberg, and in Java without a token or once over 32 handles of a table have moved, only the handle that a catalog object loaded last can scan without a snapshot id.
  An older one fails with `load_this_table_again` or `Invalid partition specId`, until `refresh()`. For that, plans may list a file without rows.
