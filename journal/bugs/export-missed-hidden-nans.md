# An export's readers missed the NaN rows of pyarrow's files

Fixed. The rest of [Python's footers](python-footers-left-nan-out.md). Breaks D8.

**Found by** an independent model tester (`verification/finds/clients/31`).

**How it showed.** After a file of pyarrow's with 1.0 and NaN was registered, the export's readers gave no row for `kg != 1`.

**Cause.** Its footer's bounds leave the NaN out, and those readers skip row groups by them.

**Fix.** `HiddenNans` reads a floating-point column that has a maximum in the footer, but none in the log and no count of NaN. A file with such a NaN is refused by name, like the others that a reader would get wrong.
A committed maximum is [believed](false-statistics-hide-rows.md).

**Test.** `ChangedTablesExportTest.aNanThatAFooterLeavesOutIsRefused` and `aFileWithoutNanIsExported`.

**Cost.** The export reads those columns. It refuses one that it cannot decompress, as with Brotli.
