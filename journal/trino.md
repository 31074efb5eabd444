# The Trino connector

## The problem

Trino's Iceberg connector plans from manifests, and the catalog writes none, so no BI tool could read a table. A trial with derived manifests
planned one id in 2.9 s at 1M files and in 109 s at 60M. A sketch of a connector that asked the coordinator took 0.2 s at 1M.

## Splits

| Option | Result |
| --- | --- |
| One for each file | In that sketch, 50,000 empty splits took 28 s, and 100 took 0.5 s |
| Lists of files, streamed through Trino's coordinator | Bounded, but every path of 60M passes through one node |
| Ranges of paths, and a list of the large files, as for Spark | One large file makes the coordinator read the whole plan |
| Ranges, each shared by up to 16 splits if the plan's largest file calls for it | Chosen. A piece of a file belongs to the share that its path's hash and its number name, so no order of listing matters. It costs up to 16 listings of a range |

Trino's aggregation pushdown takes no partial results, so a count is one split. It carries the summary, and reads the footers of the files that the log has not counted.
Groups are joined by value, since commits may spell one partition as `1` and `+01`. Counting 2M files took 0.68, 0.32 and 0.29 s on a loaded machine.
Minima and maxima are not pushed down.

Workers test partition filters themselves. The plan's SQL may then leave out what it cannot spell, and long lists, and still no answer changes.

## Reading

The Hive connector's page source would have been less code, but reads through Trino's file systems, which know neither the checksums nor the store's settings.
So the connector uses Trino's Parquet reader alone, and builds its tree of fields. Its source showed what could not be left to it:

| Trino's reader | The connector |
| --- | --- |
| makes a struct null if the file has none of its fields | reads another field for its levels |
| rounds an INT96, ignores Spark's legacy calendar, and has no decoder for instants in milliseconds | reads the stored numbers, and converts or refuses each |
| puts all names in lower case | refuses a file in which two then meet |
| takes the bounds of a short decimal in over eight bytes for 0 | skips row groups only by bounds of the table's own type, from reliable writers, and by no decimal in bytes |

I expected it to read pyarrow's LZ4. It has only Hadoop's, and its error named the codec only in its deepest cause, which the message now shows.

The tests load the plugin's folder through Trino's own class loader, since the server gives a plugin Jackson's annotations but not its serializers.
They do not start Spark. By hand, on two nodes, 20,000 rows of every type had one checksum from `append`, from Spark's connector, and from Delta on Spark with both kinds of
column mapping, deletion vectors and the legacy format.

## The build

Trino's classes need JDK 25, and Error Prone runs inside Maven's own JVM, so the module gets a Maven run of its own in place of a toolchain.
`trino-testing` brings the SDKs of three clouds, and an empty repository took 229 s to fetch it. `trino-main` has a one-node server too. Its POMs still take over a minute,
so CI fetches them while it installs its other tools.

## Refused files

A query fails, with the file's name and the remedy, if it reads:

- a column that the file stores as another type, but for a narrower number, or under [its new name](../docs/altering.md#files-and-writers);
- an `INT96` that is finer than a microsecond; or, in Spark's legacy calendar, a date before 1582-10-15 or a time before 1900;
- a repeated field that is not marked as a list, or a file with two names that differ only in letter case;
- pages in Brotli or `LZ4_RAW`, which Trino cannot decompress;
- a block that fails its [checksum](../docs/data-files.md#checksums), or a file whose size is not the committed one.
