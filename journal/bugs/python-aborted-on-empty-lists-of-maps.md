# Python's append aborted on empty lists of maps

Fixed, and never released.

**Found by** an independent model tester (`verification/finds/clients/44`).

**How it showed.** If a column of `array<array<map>>` was empty or null throughout a file, `append` ended the interpreter with SIGABRT.

**Cause.** The [search for NaN](python-footers-left-nan-out.md) called Arrow's `list_flatten` on a column without rows, for which that builds an invalid map.

**Fix.** Each chunk is flattened by its own method, as everywhere else in the package.

**Test.** `test_lists_of_lists_of_maps_may_all_be_empty` in `test_table.py`.

**Cost.** None.
