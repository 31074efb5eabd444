# PyIceberg counted no rows if it selected no column

Fixed. Listed as formats/09. Breaks E12.

**Found by** the independent test of other formats.

**How it showed.** A count with a filter on a partition column that the files lack was 0.

**Cause.** An empty selection was taken for all columns.

**Fix.** From PyIceberg it means none, so the plan is refused as promised. PyIceberg also prefers a file's own partition
column to the entry's value, so that column's hazards now count for it.

**Test.** `test_a_filter_on_a_column_that_is_neither_selected_nor_in_the_file_is_refused`,
`test_a_stored_partition_column_of_another_type_is_refused`.

**Cost.** None.
