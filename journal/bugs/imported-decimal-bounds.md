# The import believed rounded decimal bounds that had been printed again

Fixed. Listed as formats/02. Breaks D5, R3.

**Found by** the independent test of other formats.

**How it showed.** After a restore in delta-rs, `amount = 1.234567890123456789` found no row, and a merge inserted the
key twice.

**Cause.** A bound of over 17 digits counted as too long for a double, though its last digits were padding. A short one
at a great scale had been cut.

**Fix.** Trailing zeros no longer count. A padded bound, or a short one at a scale over 22, is widened by a relative
1e-14 and one unit.

**Test.** `ActionParserTest.aDecimalBoundThatWasRoundedAndPrintedAgainStillCoversItsValue`.

**Cost.** Slightly wider bounds.
