# A dropped column's values came back after an export

Fixed. Listed as writers/08 and field/01. Breaks D8 and A3.

**Found by** two independent model testers.

**How it showed.** Delta added a column under a dropped one's name, and old rows showed the dropped values.

**Cause.** The log said that files hold columns by name. Delta drops columns only under column mapping, which gives a new one a fresh name in files.

**Fix.** Mapping is on if a file holds a dropped field at any depth. In a table that was imported with mapping, any field that the table lacks counts as dropped.

**Test.** `ChangedTablesExportTest.aDroppedFieldStaysGoneWhenDeltaAddsItsName`, and `changesThatNoReaderMindsCostNoReader`.

**Cost.** Polars and most of delta-rs refuse such an export, as they do a Delta table with a dropped column, until those files are rewritten. Delta's protocol has no mapping for writers alone.
