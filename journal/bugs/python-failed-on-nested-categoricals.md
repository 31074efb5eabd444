# Python could not read a categorical inside a struct

Fixed. Breaks P7.

**Found by** an independent model tester (`verification/finds/clients/25`).

**How it showed.** The scan of a sound file with two row groups failed.

**Cause.** pyarrow cannot join nested dictionaries in one reading.

**Fix.** Row groups are read one by one.

**Test.** `test_a_nested_categorical_is_read_from_several_row_groups`.

**Cost.** One call for each row group.
