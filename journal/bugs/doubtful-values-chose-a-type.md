# Doubtful values chose a new column's type

Fixed. Found by appending files as other programs write them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| One `"n/a"` or `""` among JSON numbers made the column text for good | Words for nothing were doubted only without quotes | Beside numbers, times or booleans they are refused, naming `--null`. Alone or beside other text they stay text |
| In one column under a quoted name, the texts `1`, that name and `2` became two numbers | The type was chosen without the row, which then could not be a value | Refused, naming `--repeated-headers`. With more columns, or a table that has its types, the rule is unchanged |

**Test.** `WholeFileTest.aWordForNothingMakesNoTextOfJsonNumbers` and `aNewTablesOnlyColumnMayHoldItsQuotedName`.
