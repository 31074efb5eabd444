# Refused uploads in parts were left in MinIO

Fixed. It came with the [uploads in parts](half-sent-slot-locks-minio.md).

**Found by** the independent test of that fix.

**How it showed.** Commits of 500 files left one upload in twenty commits, with no fault.

**Cause.** MinIO hangs up after it refuses a completion, and the one abort was sent on that connection.

**Fix.** The abort is repeated like any other request.

**Test.** `MinioLockTest.aRefusedUploadIsNotLeftBehind`.

**Cost.** None known. An upload whose request times out is still left for MinIO to expire.
