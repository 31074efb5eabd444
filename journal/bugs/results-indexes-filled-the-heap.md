# A merge killed coordinators, which held each result's whole indexes

Fixed. Listed as limits/01.

**Found by** an independent model tester.

**How it showed.** With text index columns and two coordinators, a merge's results or its commit ended them with `OutOfMemoryError`, at 1 GiB too.

**Cause.** A result's indexes travel between coordinators as one bundle. Its writer held it twice and its readers three times, dozens side by side, and nothing counted any of it.

**Fix.** A bundle is written and read under an allowance of a twelfth of the counted heap, which borrows from the cache. The result states the bundle's size, so a reader reserves before it asks, and it keeps one copy.
A bundle that would not fit is neither stored nor fetched, and each coordinator builds those indexes within its budget.

**Test.** `WideResultsTest.aBundleIsHeldOnlyWithinItsAllowance`.

**Cost.** Bundles that 0.5.0 stored state no size and are not fetched, so merges during a rolling upgrade index their results on each upgraded coordinator.
