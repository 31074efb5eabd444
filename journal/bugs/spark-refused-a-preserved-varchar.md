# With `preserveCharVarcharTypeInfo`, Spark could not make a `VARCHAR` column

Fixed.

**Found by** an independent model tester.

**How it showed.** `CREATE TABLE` failed with "The type 'varchar(4)' is unknown".

**Cause.** The connector has Spark turn such a type into a string with its length as metadata. Under that setting, the same call leaves the type as it is.

**Fix.** It makes that call under the default settings.

**Test.** `ExactValuesTest.aSessionThatPreservesTheLengthsOfStringsMakesTheSameColumns`.

**Cost.** None.
