# A merge from pandas cleared the fields that some rows left out

Fixed.

**Found by** a model tester (`python/07`).

**How it showed.** Of two updates, one gave `box.width` and the other `box.height`. Each row's other field became null.

**Cause.** Arrow gives all dicts the union of their keys, and the worker sees only that type.

**Fix.** A merge refuses dicts with differing keys in a column of the table, at any depth of structs, and in a series of rows. Staging a mask for each row would keep them, but needs a new kind of source, and the command already takes such rows as JSON Lines.

A column `_v` that only the rows had was written into `v` if a clause merely held those letters. Clauses are now split into names first.

**Test.** `test_fields_that_only_some_dicts_give_are_not_cleared` and `test_a_column_that_no_clause_names_is_not_taken_for_a_similar_one`.

**Cost.** One more pass over columns of Python objects.
