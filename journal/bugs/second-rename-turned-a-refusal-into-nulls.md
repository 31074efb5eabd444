# A second rename turned a refused file's values into nulls

Fixed. Listed as design/05. Breaks A8.

**Found by** an independent model review.

**How it showed.** A file with a column under its new name was refused, but read as null once the column was renamed again. A column that was then added under that name would have got its values.

**Cause.** Readers looked only for a column's present name.

**Fix.** `ChangedColumns` and Python look for every name that the column has shown. A new column is never stored under a name that another has shown.

**Test.** `ChangedColumnsTest.aFileThatHasAColumnUnderAFormerNameIsRefusedAndNotReadAsNull`, and `test_a_file_with_a_column_under_a_former_name_is_refused`.

**Cost.** Such a new column has a physical name of its own.
