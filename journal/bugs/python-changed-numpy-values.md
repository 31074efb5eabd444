# Python's append changed NumPy values among objects

Fixed. Breaks P2.

**Found by** an independent model tester (`verification/finds/clients/24`).

**How it showed.** A masked array `[1, --]` was stored as `[1, -999]`, and a `float16` of 2.5 beside a whole number as 2.0.

**Cause.** pyarrow converts them so, and [the guard](python-changed-mixed-objects.md) compared only kinds of value.

**Fix.** The guard walks each object beside what Arrow made of it, and compares the numbers. A masked element is refused.

**Test.** `test_numpy_values_that_arrow_would_change_are_refused`.

**Cost.** A column of objects that is not text is converted twice.
