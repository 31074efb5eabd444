# `yy` read 1935 as 2035

Fixed for years that lie ahead. Listed as field/07 and J20. Breaks W21.

**Found by** the author, and shown by an independent model tester.

**How it showed.** `17/05/35` under `dd/MM/yy` was stored as 2035.

**Cause.** `yy` read up to 2039, although spreadsheets take 35 for 1935 and POSIX for 2035.

**Fix.** `yy` reads only up to next year, where the conventions agree. A later year is refused until `yy{1950}` or the like names the century.

**Test.** `WholeFileTest.aShortYearThatWouldLieFarAheadNeedsItsCentury`.

**Cost.** Dates more than a year ahead need `yy{2000}`.

**Not chosen.** Refusing every bare `yy` would stop all files of recent dates, which are right. So a file in which every date is about a hundred years old or more must still name its century: nothing in it differs from a recent one.
