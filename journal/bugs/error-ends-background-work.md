# Background work ended for good on an `Error`

Fixed. Listed as lead 4 of the design review. Breaks B14.

**Found by** the design review, by reading.

**How it showed** It was not seen in a run. One `Error` would have ended checkpoints, cleanup, takeovers, deadlines or the
reloading of tokens.

**Cause** The loops of `Maintenance` and `Ticker` caught only `RuntimeException`.

**Fix** They log an `Error` and run again. A full heap still ends the process.

**Test** `StoreFaultsTest.backgroundWorkGoesOnAfterAnError`, `TickerTest`.

**Cost** None.
