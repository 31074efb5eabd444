# An Iceberg partition value out of range gave an internal error

Fixed. Breaks E23.

**Found by** an independent model tester (`verification/finds/clients/46`).

**How it showed.** An append with 300 in a `byte` partition column got a 500, which its writer took for an unknown outcome.

**Cause.** The value's parser threw an exception that nothing turned into a refusal.

**Fix.** The append is refused with the file, the column and the value.

**Test.** `test_a_partition_value_out_of_range_is_refused_by_name` in `test_pyiceberg.py`.

**Cost.** None.
