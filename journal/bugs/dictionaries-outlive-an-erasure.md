# Other files' dictionaries outlive an erasure

Open. After `erase` has exited with 0, live files that never had the row still hold its value.

**Found by** a model tester. pandas wrote a frame with a categorical column, partitioned by day, and put all addresses into every file's dictionary page. After an import and an erasure, Arrow read the address back as a category, in 3 of 3 runs.
PyIceberg's append of a slice of such a frame does the same, and Polars puts all values of an `Enum` into each footer.

**Cause** The erasure rewrites only files with a matching row or a deletion vector. Bounds describe the rows, so they rule such a file out.

**Planned fix** The [closing inventory](../erasure.md#what-is-still-missed) rewrites, once, each file of another writer whose footer declares a dictionary type or an enumeration, or fails and names it.

**Test** `ErasedCopiesTest.theDictionaryOfAFileWithoutSuchARow` is expected to fail.
