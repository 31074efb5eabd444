# A merge on a struct's field showed as a delete and an insert

Fixed. Breaks G3.

**Found by** an independent model tester.

**How it showed.** A `MERGE` matched on `box.id` and set `box.kg`. No feed called that an update.

**Cause.** Spark stated the whole column `box` as the key, since a key could name no field.

**Fix.** A name in a `mergeKey` that is no column's is a path through structs. Spark states it, and the three feeds follow it through renames.

**Test.** `ChangeFeedTest.aMergesKeyMayBeAFieldOfAStruct`, and Python's `test_a_merge_key_may_be_a_field`.

**Cost.** A field whose path has a name with a dot is still stated as its column. `FileChange.key()` of the Java client gives paths.
