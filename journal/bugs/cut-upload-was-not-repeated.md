# An upload whose body was cut on its way was not repeated

Fixed.

**Found by** the author, by reading the record of a fault check.

**How it showed.** An `append` ended with `busy`, because MinIO had answered its note with 400 `IncompleteBody`. Nothing
was written.

**Cause.** That code was taken for a lasting refusal, although it says only that the body did not arrive.

**Fix.** It is repeated, like a body with a wrong checksum.

**Test.** `S3FaultTest.aWriteWhoseBodyWasCutOnItsWayIsRepeated`.

**Cost.** None.
