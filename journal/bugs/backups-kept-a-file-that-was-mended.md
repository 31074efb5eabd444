# Backups kept a file's damaged copy after the file was mended

Fixed. Broke the promise of `backup --check`.

**Found by** an independent tester of the operator's tools.

**How it showed.** `verification/finds/operator/02`: a file without checksums was copied while damaged, and then put right. `--check` copied nothing, and `recover` gave a wrong value.

**Cause.** A copy was compared only with its own checksum while its entry stayed in one run.

**Fix.** `--check` also reads the original. If that differs, both contents are kept, and the command fails once and names the file, since it cannot tell which is sound. A plain backup still reads no file whose entry is unchanged. A file that [rots](rot-replaced-a-sound-copy.md) is told from one that was written.

**Test.** `LastingBackupsTest.aCheckKeepsBothContentsOfAFileThatHasChangedInPlaceAndSaysSo`.

**Cost.** `--check` reads the table's data too.
