# Filters through Iceberg for Java missed NaN and zeros

Fixed. Listed as J18, with Trino's fault of the same kind.

**Found by** the independent test of other formats.

**How it showed.** In Spark, `x > 5` missed a NaN in a file whose maximum was 1, as Arrow writes it.

**Cause.** The client skips row groups by the task's residual. Their bounds leave NaN out, and it orders -0.0 below 0.0.

**Fix.** The residual is ours to write. `FloatOrder` adds the test for NaN to each comparison, and names the zero that keeps both.

**Test.** `SparkAppendTest.comparisonsFindNaNAndBothZerosThatAFootersBoundsLeaveOut`.

**Cost.** "Greater than" on floats skips no row groups within a planned file.
