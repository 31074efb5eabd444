# Python's files hid their NaN from other readers

Fixed for new files. Breaks D8, E11 and W17.

**Found by** an independent model tester (`verification/finds/clients/31`).

**How it showed.** After Python appended 1.0 and NaN, PyIceberg and an export's readers gave no row for `kg != 1`.

**Cause.** pyarrow leaves NaN out of a footer's bounds, and those readers skip row groups by them.

**Fix.** A column that holds a NaN, at any depth, gets no statistics in the footer.

**Test.** `test_a_footer_has_no_bounds_that_leave_a_nan_out`.

**Cost.** No reader skips such a column's row groups. Files that Python or pyarrow wrote before keep their bounds until they are rewritten.
