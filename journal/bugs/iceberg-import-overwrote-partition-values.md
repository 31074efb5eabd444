# An Iceberg import changed values that differ from their manifest's partition

Fixed. A wrong answer.

**Found by** a model tester.

**How it showed.** PyIceberg registered a file with Oslo, null, Oslo under the partition Oslo, and reads the null. The table gave Oslo three times. PyIceberg also rounds a `double` partition when it rewrites a manifest.

**Cause.** The manifest's value was never compared with the stored column.

**Fix.** The folder's check runs for Iceberg too, on the column's name in that file, and refuses it. Giving up the partition column would have followed PyIceberg, but Iceberg for Java takes the manifest's value, so no answer is the source's.

**Test.** `IcebergImportTest.aFileThatContradictsItsPartitionIsRefused` and `partitionsOfEveryTypeAgreeWithTheirFilesAlsoOnceWidenedOrRenamed`.

**Cost.** The column's pages are read where its bounds prove nothing, and the footer twice where the column was renamed.
