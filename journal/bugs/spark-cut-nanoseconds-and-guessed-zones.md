# Spark cut nanoseconds, and guessed the zone of old files

Fixed. Listed as leads-rows/13 and as 37 of section 5. Breaks W18.

**Found by** the independent test of leads in the row commands; the zone by reading.

**How it showed.** Two `INT96` times a nanosecond apart counted as one. A time before 1900 in a legacy file from Spark before
3.2 was converted by the zone of the reading machine. A rewrite would store either for good.

**Cause.** Spark's reader does both without a word, and no footer rules them out.

**Fix.** `TimeCheck` reads the values of such columns first, and refuses the file by name if one would change.

**Test.** `ExactValuesTest.nanosecondsAreRefusedAndNotCut` and `theZoneOfAnOldSparksFileIsNotGuessed`.

**Cost.** A scan reads `INT96` columns, and timestamps of legacy files without a zone, twice. That includes tables imported
from Delta Lake with Spark's default timestamps. Ledgerline's own files have neither.
