# An exported timestamp maximum hid the rest of its millisecond

Fixed. Listed as formats/08. Breaks D8.

**Found by** the independent test of other formats.

**How it showed.** Polars lost a row at `08:00:00.080758` under the maximum `08:00:00.080`.

**Cause.** To Ledgerline such a maximum covers its millisecond. The export passed it on as it was.

**Fix.** It is moved to the millisecond's end. Floating-point bounds of zero are spelled -0.0 and 0.0, since delta-rs
orders the two.

**Test.** `DeltaStatisticsTest`.

**Cost.** None.
