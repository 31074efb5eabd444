# An Iceberg append of empty lists was refused for a type that fits

Fixed. Breaks E23.

**Found by** an independent model tester (`verification/finds/clients/45`).

**How it showed.** PyIceberg's append was refused if a list of structs with a `short` was empty throughout a file.

**Cause.** Iceberg stores a `short` as an integer, so its bounds must show that it fits. pyarrow gives such a chunk no bounds, and counts no null in it.

**Fix.** A chunk without bounds fits if the footer's counts of definition levels show no value.

**Test.** `test_a_short_fits_in_lists_that_are_all_empty` in `test_pyiceberg.py`.

**Cost.** None. A pyarrow that is too old to write those counts is still refused.
