# PyIceberg fails on a decimal with more digits than an older file has

Open. No row is wrong.

**Found by** the model test, `verification/model`.

**How it showed.** After `decimal(5,2)` became `decimal(9,2)`, the filter `x < 9999999.99` raised `ArrowInvalid`.

**Cause.** PyIceberg [converts a literal to each file's type](pyiceberg-narrowed-literals.md), and this one does not fit.

**Why it stays.** The conversion happens in the client, after the plan. No fix was tried. Filtering after the scan, or rewriting the file, avoids it.

**Test.** `test_a_decimal_may_have_more_digits_than_an_older_file` in `test_pyiceberg.py` is expected to fail.
