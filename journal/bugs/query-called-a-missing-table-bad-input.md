# `query` called a missing or forbidden table of a namespace bad input

Fixed.

**Found by** a model tester (`teams/04`).

**How it showed.** It exited with 2, and said that the schema did not exist.

**Cause.** Every unknown name with a dot was left to DuckDB, since it may be a file's.

**Fix.** A name that is no file's, has no extension that DuckDB reads and lies in none of its schemas is described at the coordinator, whose error stands. A column still cannot be named as `finance.orders.id`, and two tables with one last name need aliases. Both fail loudly.

**Test.** `QueryTest.aMissingTableOfANamespaceIsNotFound`.

**Cost.** One request, for a query that fails.
