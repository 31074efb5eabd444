# PyIceberg's `!=` gave the rows of files that lack the column

Fixed. Breaks E11.

**Found by** an independent model tester (`verification/finds/clients/30`).

**How it showed.** `status != 'lost'` gave the rows from before that column was added, but no other null. After `optimize` it gave neither.

**Cause.** PyIceberg settles a term on a column that a file lacks in two-valued logic, and all others in Arrow's three-valued.

**Fix.** `AbsentColumns` finds the leaves for which the two differ. A file that lacks one is left out of the plan if the filter rules out that leaf's nulls. Otherwise some of its rows may match and others not,
so the plan is refused, with a spelling that works. Statistics alone would not do: they say nothing of a column that a file lacks.

**Test.** `AbsentColumnsTest` in `test_pyiceberg.py`.

**Cost.** For such a filter, the footer of each planned file that may hold a null in that column is read once. PyIceberg's `NOT IN` still matches nulls, in all files alike.
