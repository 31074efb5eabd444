# PyIceberg fails on a file with a column that the table lacks

Open. Breaks E9.

**Found by** the independent test of other formats.

**How it shows.** A scan fails if a file without field ids has a column that is not the table's. No answer is wrong.

**Cause.** PyIceberg looks up every column of such a file in the name mapping, and fails on one that is missing. The
mapping is sent when the table is loaded, and only a plan reads footers, so the catalog does not know the name in time.

**Test.** `test_a_column_that_the_table_lacks_is_ignored`, expected to fail.
