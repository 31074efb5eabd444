# The import believed timestamp bounds whose offset had lost its seconds

Fixed. Listed as formats/12. Breaks D5, R3.

**Found by** the independent test of other formats.

**How it showed.** A filter for an instant in 1890 lost its row. The log was written by hand, after a report about Delta
3.

**Cause.** Any bound with an offset was trusted.

**Fix.** A bound before 1973 is widened by a minute, whatever its offset, since one of under a minute is cut to zero.

**Test.** `ActionParserTest.anOldTimestampBoundAllowsForAnOffsetThatWasCutToMinutes`.

**Cost.** Slightly wider bounds.
