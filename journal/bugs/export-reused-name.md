# delta-rs filtered an export on the wrong column

Fixed. Listed as field/02. Breaks D8.

**Found by** an independent model tester, from other projects' reports.

**How it showed.** After `kg` became `old_kg` and another column became `kg`, `QueryBuilder` found no row for `kg = 500`.

**Cause.** It reads mapped tables, which the export took it to refuse, and also tests a filter on the file's column of the filter's name. Fields of structs, and names of dropped columns, were read rightly.

**Fix.** If a column shows the name under which another is stored, the log is [closed to delta-rs](../export-caveats.md).

**Test.** `ChangedTablesExportTest.deltaRsIsKeptFromAColumnThatShowsAnothersStoredName`.

**Cost.** Such an export needs a reader that knows `variantShredding`. Renaming the column first avoids that.
