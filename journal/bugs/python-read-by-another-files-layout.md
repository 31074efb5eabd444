# Python read a file by the layout of the file before it

Fixed.

**Found by** a model tester (`python/06`).

**How it showed.** After a table with the list `tags`, one with the list `stops` was read as all null. Writing those rows back stored the nulls.

**Cause.** The process kept the last file's layout, and used it again if pyarrow called the schemas equal. That compares leaves, and not the names above them.

**Fix.** The cache is gone. Each file has its own layout, which looks only at the leaves that are read.

Every other cache of the package was checked. One more had a weak key: footers of large files on S3 were kept by name, size and time. If a name came to hold other rows of the same size, the old bounds hid them without an error.
Now a footer is kept only if the file's name seals its bytes. The description of a table is keyed by its id, log and schema, and the others by all of their inputs.

**Test.** `test_a_file_is_read_by_its_own_names_after_one_of_the_same_shape` and `test_a_name_that_comes_to_hold_other_rows_is_read_anew`.

**Cost.** A scan of 1,000 small files with 40 columns took 3.4 to 5.6 s against 3.1 to 4.6 s, on a machine too busy to tell them apart. A large file that another writer has named takes one more request for each scan on S3.
