# The feed of rows missed a zero's sign, and Python's saw a NaN's

Fixed. Listed as changes/03. Breaks G1 and G2.

**Found by** an independent model tester; Python's half by the author.

**How it showed.** An update from `-0.0` to `0.0` gave no row in `changes --rows`. In Python, a NaN whose bits changed gave an update.

**Cause.** Each reader used its engine's equality.

**Fix.** In all feeds, two values are the same if both are null, both are NaN, or they are identical, at any depth. The command also groups by a value's text, and Python makes all NaNs alike.

**Test.** `ChangedRowsTest.theSignOfAZeroIsAChangeAndThatOfANanIsNot`, and the test of that name in `test_changed_rows.py`.

**Cost.** Floating and nested values of rewritten files are turned into text once.
