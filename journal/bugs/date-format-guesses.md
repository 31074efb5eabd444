# A date format guessed zones and centuries, and dropped hours

Fixed. Listed as rows/03, rows/14 and leads-rows/06. Breaks W2 and W4.

**Found by** the independent test of the row commands.

**How it showed.** `12:00 BST` became 01:00 UTC, `yyyyMMddhh` stored midnight while `yyyyMMddHH` was refused, and `31/12/99` became 2099.

**Cause.** Java turns a zone's name into some region and two digits into a year after 2000. Clock fields that made no time were ignored, and the probe of a pattern insisted on minutes.

**Fix.** `DatePattern` reads zone names from a table of fixed offsets and refuses the others. `yy` reads up to 2039, and `yy{1950}` names the century. A skipped or repeated local time and any left-over clock field are refused, and an offset without a time is kept.

**Test.** `CellMeaningTest`.

**Cost.** Files with `BST`, `CST`, `IST` or `PST` need offsets.

**Tried and failed.** Refusing every `yy` would refuse most files that have it, which are of this century. A file whose dates all lie between 1900 and 1939 was still read a century late, which [a later fix](short-year-read-a-century-late.md) narrowed.
