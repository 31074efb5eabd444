# Requests without a token wrote their own text to the log

Fixed. Listed as stress/12. Breaks O9 and S6.

**Found by** the independent stress test.

**How it showed** 300 requests with two `Host` headers wrote 5.8 MiB to the log, with raw control characters.

**Cause** Jetty's parsers warn of each malformed request before any guard sees it.

**Fix** Their loggers report only errors. `FailureLog` sums refusals up as before.

**Test** `ProcessesTest.malformedRequestsCannotFillTheLog`.

**Cost** None.
