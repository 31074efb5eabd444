# An Iceberg append during the rolling upgrade barred the way back to 0.4.0

Fixed.

**Found by** a model tester.

**How it showed.** One PyIceberg append reached an upgraded coordinator. From then on, coordinators of 0.4.0 answered `internal` to appends and backups of that table, although nobody had run `upgrade`.

**Cause.** The coordinator gave each small file a `crc32c` unasked, which logs the writers' feature `checksums`. `append --register` did the same.

**Fix.** A table's description has `defersChecksums` while its log is in format 4 and lacks the feature. Both then leave the checksum out. A writer that states one itself has asked for the feature.

**Cost.** Those files have no checksum until they are registered again.

**Test.** `DamagedFilesTest.noChecksumIsStatedUnaskedWhileRelease040CanWriteTheTable` in `rows`.
