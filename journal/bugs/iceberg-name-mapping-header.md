# A reader by position swaps columns if its catalog claims the name mapping

Open. Listed as known bug 7. Breaks E13.

**Found by** the test of the Iceberg catalog.

**How it showed.** With `header.Ledgerline-Name-Mapping=true`, Flink without the mapping option read one column's values
for another's, in a file without ids whose columns are out of order.

**Cause.** Iceberg's Flink and Arrow readers ignore the table's name mapping. The header says that the client applies
it.

**Why it is open.** Flink sends the same request with and without the option, and the one thing that stops it, the empty
delete file, stops both. Without the header nothing is misread.

**Test.** `StockSparkTest.aReaderByPositionThatClaimsToApplyTheMappingSwapsNoColumns`, expected to fail.
