# A coordinator did not start on a nearly full MinIO

Fixed. It came with the [uploads in parts](half-sent-slot-locks-minio.md). Breaks F6.

**Found by** the independent test of that fix.

**How it showed.** With 16 KiB free, a restarted coordinator ended in its check of the store, so nothing could serve
reads or free the store.

**Cause.** A full MinIO answers a part with 400 `IncompleteBody`, where a PUT gets 507. That was not known as a full
store.

**Fix.** If every attempt at a part gets that answer, the store counts as full.

**Test.** `S3FaultTest.aFullMinioIsKnownByRefusingEveryUploadAsIncomplete`.

**Cost.** A network that cuts seven uploads in a row is taken for a full store.
