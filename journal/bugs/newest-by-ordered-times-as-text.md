# `--newest-by` ordered times by their letters

Fixed. Listed as changes/01. Breaks W27.

**Found by** an independent model tester.

**How it showed.** Of `31-JAN-26` and `01-FEB-26` in a column that only the source had, January's row was kept.

**Cause.** Text was doubted only if its values differed in length.

**Fix.** `TextOrder` accepts only forms that are known to sort, and only if the competing values have one shape. Rows that an earlier column has told apart do not compete.

**Test.** `ConditionalMergeTest.textThatOnlyTheSourceHasTellsTheNewestRowOnlyInAFormThatSorts`.

**Cost.** Text in any other form is refused, unless the table declares the column as text.
