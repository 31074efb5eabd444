# The code against its sources

Each suspicion from reading became a test first. Every mismatch below that is called wrong or lost failed its test before the fix.

| Subject | Read | Agreed | Did not |
| --- | --- | --- | --- |
| Parquet | `parquet.thrift` and `LogicalTypes.md` at 24102ed; DuckDB's `parquet_statistics.cpp` at 044a04a | NaN bounds, a missing count of NaNs or nulls, signed zero, shortened and cut strings, decimals of any length, unsigned types (refused by `--register`) | `INT96` bounds pruned files. DuckDB skips row groups by them too, and by the deprecated signed bounds of text: all three lost rows. `FLOAT16` was registered as `float`. A timestamp with only the old annotation is UTC, and was taken for local |
| Delta | `PROTOCOL.md`, `TableFeature.scala` and `DeltaConfig.scala` at bb1057f | reader features, partition values, statistics beside deletion vectors; `void` is refused | The mapping mode was honoured under a protocol without the feature, so columns were sought under the wrong names. `coordinatedCommits-preview` is a writer feature, so import accepted a folder that may lack the newest commits |
| Spark | `ParquetWriteSupport` of 4.1.4 | timestamp type and legacy format come from the job's settings | The calendar comes from the task's. With `datetimeRebaseModeInWrite=LEGACY`, a filter on the year 1000 found no row |
| Iceberg | the REST specification and the Parquet readers at 7f879b1; `RESTTableScan` and `GenericReader` of 1.12.0 | statuses, error types, paging by tokens | [Field ids and letter case](iceberg-catalog.md#field-ids). Filters in the newer spelling (`left`, `right`, `child`) pruned nothing |
| S3 | the user guide on conditional writes; the SDK's reference for `PutObject` and `ListObjectsV2`; `AwsErrorCode` of 2.59.7 | 412 decides, 409 is retried, a short page is not the last | A 200 that was no listing passed for an empty one. Throttling codes were not retried under status 400 |
| File systems | `fsync(2)`, `link(2)` | `fdatasync` covers the length, the folder is synced after the link, a link that NFS repeats is known by its inode | nothing |
| Jetty | `HttpConfiguration`, `SslContextFactory` and `ArrayByteBufferPool` of 12.0, and the defaults that 12.1.16 reports at run time | the pool's arguments, the session cache with a given context, strict HTTP and URI compliance, no TLS renegotiation | nothing |

The source of Jetty 12.1 was not at hand, so `NetworkConnectionLimit` and the internal class that `MeteredConnection` extends rest on their tests alone.

## Left as it is

- A bucket with a default Object Lock retention needs a checksum header on every write. `Content-MD5` would cost a second pass over every upload, for a bucket in which cleanup frees nothing.
- Parquet calls bounds undefined in a file without `column_orders`. They were used until [that was fixed](bugs/bounds-without-column-orders.md).
- An Iceberg filter that names a column by id, or has its literal on the left, keeps every file.

## Hiding bounds from DuckDB

No setting was found that makes it distrust the bounds of text or `INT96`. Looking at each footer first would add a pass that takes DuckDB about 5 s for 100,000 files.
So in files that Ledgerline did not name, such columns pass through `list_transform`, of whose result the optimiser knows nothing. On 100,000 small files a query
that groups by text stayed level with plain DuckDB (6.26 s against 6.19). Large foreign files lose row group skipping on those columns; that was not measured.
