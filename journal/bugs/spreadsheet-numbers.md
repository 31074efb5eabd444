# A spreadsheet's shortened numbers and counts of days were taken as they came

Fixed. Listed in section 5 as 36 and the first part of 12. Breaks W7 and W8.

**Found by** the author of the row commands, who noted both.

**How it showed.** The JSON number `1.23457E+11` became the `long` 123457000000. A new table gave a column of dates such as `46357` the type `long`.

**Cause.** JSON numbers were exempt from the rule on exponents, and a type was chosen by values alone.

**Fix.** An exact column refuses a JSON number in a spreadsheet's spelling, which has `E+11` or more and leaves digits out. A new table refuses a column whose name says that it is a date and whose values all lie between 30,000 and 60,000, unless `--type` decides.

**Test.** `CellMeaningTest`.

**Cost.** Those refusals. Under another name such a column cannot be told from numbers, and its values are stored unchanged.
