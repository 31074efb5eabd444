# A condition could not name a column with a line break

Fixed. Breaks E1, E2 and N1.

**Found by** an independent model tester.

**How it showed.** A filter on such a column failed in Spark and Trino as "not valid SQL" (`verification/finds/clients/05`).

**Cause.** The coordinator's SQL parser takes no line break in a quoted name.

**Fix.** `SqlTokens` hides those from it, as it does backslashes and dots.

**Test.** `ConditionsAsInSparkTest.aColumnsNameMayHaveALineBreak`.

**Cost.** One more pass over a condition's text.
