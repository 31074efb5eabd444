# Python's append changed mixed objects from pandas

Fixed. Listed as writers/02. Breaks P2.

**Found by** an independent model tester.

**How it showed.** After a date, `46023.0` became 2096-01-03. Categories and a `Series` of dicts lost times of day and zones, and `True` became `1.0`.

**Cause.** The guard listed the mixtures that had been met, and saw only plain columns of objects.

**Fix.** Every object must be of the kind that Arrow chose for its place, at any depth, also in categories and in a `Series`.

**Test.** `test_objects_that_arrow_would_change_are_refused`.

**Cost.** One pass in Python over each column of objects that is not text.
