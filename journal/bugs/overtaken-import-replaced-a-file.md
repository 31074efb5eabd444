# A slow import overwrote a file of another import's version

Fixed. A loss.

**Found by** a model tester, with two imports of one folder on MinIO.

**How it showed.** One import was paused after it had read the table. Another committed `today.parquet`, and the writer replaced that file. The first went on, ended with `conflict`, and had changed the rows of the other's version.

**Cause.** A spare had its original's path, and an import replaced it if the version that it had read did not know that path.

**Fix.** A copy's name stands for its content, and a link is made only where the name is free. See [the design](../imports-that-repeat.md).

**Test.** `ImportsPropertyTest.anOvertakenImportReplacesNoFileOfTheOthersVersion`, and the property beside it.

**Cost.** In the design's file.
