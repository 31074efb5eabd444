# A query printed nested binary values, NaN and decimals wrongly

Fixed. Listed as rows/06. Breaks W10.

**Found by** the independent test of the row commands.

**How it showed.** Nested bytes were not Base64, so appending the output changed them. Nested NaN and `.5` were not JSON.

**Cause.** Nested values went through DuckDB's `to_json`, past the corrections for scalars.

**Fix.** `ResultType` builds nested JSON from the same spelling of each scalar, map keys included. CSV spells NaN and the infinities as `append` documents them.

**Test.** `QueryTest.appendReadsBackNestedValuesToo` and `nestedValuesAreStrictJson`.

**Cost.** More string work for nested columns. Not timed.
