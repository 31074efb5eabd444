# A Spark filter on ten days of 1582 named another day

Fixed. Listed as clients/10. Breaks E1, E2.

**Found by** the independent test of the clients and connectors.

**How it showed.** `DELETE … WHERE day = DATE '1582-10-14'` removed the partition of the 15th, and `SELECT` missed its rows.

**Cause.** Spark handed filters over with `java.sql.Date` and `Timestamp`, whose calendar lacks those days, and which depend
on the machine's zone.

**Fix.** The connector takes Spark's expressions, and translates them under [fixed
settings](spark-session-settings-changed-values.md) to `LocalDate` and `Instant`.

**Test.** `ExactValuesTest.theDaysThatTheOldCalendarLacksAreLikeAnyOther`.

**Cost.** None.
