# `query`'s Parquet output cut durations to milliseconds

Fixed.

**Found by** a model tester (`python/05`).

**How it showed.** 750 µs became 0. A negative duration gave `internal`, and a time of day lost its offset.

**Cause.** Parquet's interval has milliseconds, and no sign.

**Fix.** If a result has such a type at any depth, the file is read back and compared before a byte is given out. A changed value is refused, with the cast to use. Exact values are written as before.

**Test.** `QueryTest.aParquetFileHoldsTheResultExactlyOrIsRefused`.

**Cost.** Such a result is kept once, and read twice more.

**A slip in the fix,** found by a model tester. Values were compared as text, so 36 hours, which come back as `1 day 12:00:00`, were refused. Durations are now compared as values, unless their column also holds a rough time of day.
`QueryTest.aParquetFileHoldsDurationsOfMoreThanADay` tests it, and took over the 2,000 hours whose refusal the first test expected.
