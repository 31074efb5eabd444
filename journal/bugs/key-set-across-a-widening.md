# A key set missed files on the other side of a widening

Fixed. Listed as plans/01. Breaks Y9.

**Found by** an independent model tester.

**How it showed.** After `float` became `double`, a set of 0.1 and 3.3 planned no file at an older version, where the list planned two.

**Cause.** A set read its values once, by the newest type. The float 0.1 and the double 0.1 are different numbers. No other widening changes a value's key.

**Fix.** A set on a floating column stores both readings, and a plan takes the one for its version's type. Joined rows are kept apart by reading.

**Test.** `KeySetPlansTest.aSetKeepsWhatItsListWouldOnBothSidesOfAWidening`.

**Cost.** Such a set is twice as large. One from an earlier release does not say which reading it has, so it is refused and must be sent again.
