# PyIceberg's `add_files` put values into each other's columns

Fixed.

**Found by** an independent model tester.

**How it showed.** After two columns had traded names, a file with `net = 10` and `gross = 12` was read as 12 and 10.

**Cause.** A swap was noticed only by field ids, and the file had none.

**Fix.** Once a name could mislead, by the same rule as for commits without a `schemaVersion`, a file without ids is refused.

**Test.** `test_a_file_without_ids_is_refused_once_a_name_has_been_reused`.

**Cost.** None known.
