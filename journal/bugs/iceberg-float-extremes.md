# Iceberg for Java found no row for infinity in a float column

Fixed. Listed as formats/18. Breaks E9, E10.

**Found by** the independent test of other formats.

**How it showed.** `x = Infinity` and `x >= Infinity` gave nothing.

**Cause.** The client reads a residual's numbers as doubles, and takes one beyond the greatest float for unreachable.

**Fix.** `FloatExtremes` spells such terms, also in lists, by the exact greatest float.

**Test.** `StockSparkTest.filtersOnTheExtremesOfAFloatSelectTheSameRows`.

**Cost.** None.
