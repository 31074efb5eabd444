# A nested key with a null in it matched

Fixed. Listed as leads-rows/05. Breaks W11.

**Found by** the independent test of the leads on row commands.

**How it showed.** Merging the key `{"a":1,"b":null}` replaced a row, where the manual says that it inserts.

**Cause.** DuckDB's `=` takes nulls inside structs, arrays and maps for equal.

**Fix.** Source rows with a null at any depth of the key take no part in the join, or in the search for duplicates.

**Test.** `ExactRewritesTest.aKeyWithANullInsideMatchesNothing`.

**Cost.** None known.
