# PyIceberg fails on a decimal with more digits than an older file has

Refused with its cause. No row was wrong.

**Found by** the model test, `verification/model`.

**How it showed.** After `decimal(5,2)` became `decimal(9,2)`, the filter `x < 9999999.99` raised `ArrowInvalid`.

**Cause.** PyIceberg [converts a literal to each file's type](pyiceberg-narrowed-literals.md), and this one does not fit.

**Fix.** The plan is refused with the file, the column and the way on: a smaller number, or a filter after the scan. Only files whose type cannot hold the number stop it.

**Why it cannot be served.** PyIceberg converts the scan's own filter, not a task's residual, as soon as it has opened the file. A task can only name the file or leave it out, and its rows match.

**Test.** `test_a_decimal_with_more_digits_than_a_file_has_is_refused_with_the_cause` in `test_pyiceberg.py`. It replaces a test that expected the rows.

**Cost.** A file with a narrower decimal than its table's no longer counts as conforming, as one with a narrower integer does not.
