# A damaged manifest list ended the coordinator

Fixed. Listed as design/02. Breaks L1 and E22.

**Found by** an independent review.

**How it showed.** Five damaged bytes stated a block of 1.75 GiB, and the coordinator exited with `OutOfMemoryError`.

**Cause.** Avro's reader allocates whatever a length, a count or an inflated block asks for. In Parquet, so did Thrift for a bound in a footer or a page's header,
up to 100 MB, and the reader of Hadoop's LZ4 frames.

**Fix.** `AvroFiles` streams each block, and `AvroValues` decodes one record at a time, within 1 MiB and without the statistics that nobody uses. Avro's own limits are
properties of the whole process, and leave blocks out. A list's entries are no longer gathered. Parquet's lengths are compared with the bytes that are left.

**Test.** `AvroFilesTest` damages every position in turn, and counts what is allocated. `PagesTest` does the counting for Parquet.

**Cost.** Manifests must be plain or deflated, as every tested writer's are. A coordinator takes a bound of over 1 MiB for unknown.
