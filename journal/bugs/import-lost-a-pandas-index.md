# A folder's import turned a pandas index into nulls

Fixed. A loss of a column's values.

**Found by** a model tester.

**How it showed.** pandas wrote the ids 100, 101, 102 of a named index as a range in the footer, and uneven ids as a column. The import exited with 0, and the former were null.

**Cause.** Nothing read the footer's `pandas` entry.

**Fix.** A file with rows is refused if that entry has a named range which is no column of the file. An import decodes no pages, so it cannot add the column. A range without a name only numbers the rows, and is passed over.
An Iceberg import does not ask, since Iceberg's readers do not see the range either.

**Test.** `FolderImportTest.foldersOfPyArrowDuckDbAndPolarsAreReadOrRefusedByName`.

**Cost.** The start of that entry is parsed for each file.

`append`, `--register` and `merge` lost such an index in the same way, and refuse it too. So does Python for an Arrow table that has the range in its metadata. `test_an_index_that_pandas_keeps_as_a_range_is_never_dropped` shows it.
