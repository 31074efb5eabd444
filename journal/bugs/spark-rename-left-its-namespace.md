# Spark's `RENAME TO` moved a table out of its namespace

Fixed.

**Found by** a model tester.

**How it showed.** `ALTER TABLE ledger.ledger.entries RENAME TO postings` ended in the default namespace, as did a table whose full name was quoted. A cached table's rename to `ledger.ops.new` failed after it had happened.

**Cause.** Spark puts the old namespace before a bare name, and the catalog took a first level of its own name for itself. Spark then loads a cached table by the name as written.

**Fix.** `NewNames` reads the name from the statement, and spells it out in the plan. One whose first level is both the catalog and a namespace in use is refused.

**Test.** `TeamsTest.aBareNewNameStaysInItsNamespaceHoweverThatIsSpelled` and `aCachedTableIsRenamedByItsFullName`.

**Cost.** A listing of the tables, for a name that begins with the catalog's.
