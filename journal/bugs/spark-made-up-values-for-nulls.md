# Spark made up a value for a null in a NOT NULL column

Fixed. The connector's half of formats/04. Breaks E1, E2.

**Found by** the independent test of the formats.

**How it showed.** A null was read as another row's value, and a `DELETE` stored that.

**Cause.** No commit checks a file against `NOT NULL`, and Spark does not look for nulls where a table promises none.

**Fix.** `RequiredValues` refuses a file with such a null in a column that is read, at any depth. A test for `IS NULL` on
such a column is answered by Spark from the definition, without a read.

**Test.** `ExactValuesTest.aNullWhereTheTablePromisesNoneIsRefused`.

**Cost.** One test for each batch of a required column, and a pass over nested values with required parts.
