# A removed file that was dated anew outlives an erasure

Open. After `erase` has exited with 0, an earlier version's file stays until vacuum takes it, a day later. No version lists it.

**Found by** a model tester. An update closed a row, the data files were copied in place, and closed rows were erased. The removed file stayed, with the row's street, in 3 of 3 runs.

**Cause** A file that is newer than its removal may be a writer's new one, so vacuum only notes it (`Vacuum.putOff`). The erasure then treats it as uncommitted, and keeps it unless a row meets the condition. The row's earlier form does not.

**Planned fix** The [closing inventory](../erasure.md#what-is-still-missed) fails on such a file and names it, since it cannot know whose it is.

**Test** `ErasedCopiesTest.aRowsEarlierFormInARemovedFileThatWasDatedAnew` is expected to fail.
