# Iceberg's appends brought nulls into nested fields that allow none

Fixed. Listed as Z10.

**Found by** an independent model reviewer, in the manual.

**How it showed.** PyIceberg appended a struct with a null in a `NOT NULL` field, and a null element to a list that allows none.

**Cause.** Only top-level scalars were checked, by their counts. A count does not tell a null from a null parent.

**Fix.** `ForbiddenNulls` reads the definition levels of such columns, at any depth.

**Test.** `test_a_null_is_refused_at_any_depth_that_allows_none`.

**Cost.** For tables with such fields, a second read of each footer, and the pages of those in lists, in maps or beside nulls.
