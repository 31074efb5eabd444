# verify --data passed unreadable and falsely described files

Fixed. Breaks O5.

**Found by** the independent test of the operator's tools.

**How it showed.** It called a file sound whose partition column contradicted its entry or was destroyed, one that
failed its own page checksum, and one with a null in a required column.

**Cause.** Partition columns were taken from the entry and never read. DuckDB ignores page checksums. Nullability was
not among the claims.

**Fix.** It reads the stored partition columns, checks page checksums where a file has them, and counts nulls in
required fields.

**Test.** `ParquetCheckTest.aFalsePartitionValueAndANullInARequiredColumnAreFound`, `PageChecksumsTest`.

**Cost.** A file with checksums is read once more. Queries still do not check them.
