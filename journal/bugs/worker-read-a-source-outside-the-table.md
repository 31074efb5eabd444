# A merge could have a worker read a file outside the table's folder

Fixed.

**Found by** a review, by reading.

**How it showed.** A test had a worker's parser accept `../other/a.parquet` as the source in a merge's `work`. Reading another table's rows that way was not shown.

**Cause.** The source's name was joined to the table's directory unchecked.

**Fix.** A worker accepts only the names that the command gives its staged sources, and otherwise abandons the merge.

**Test.** `WorkTest`.

**Cost.** None.
