# Spark's `catalog.listTables` fails on a Ledgerline catalog

Fixed for `listTables("ledger")`. Open for `listTables()` after `USE ledger`. Nothing is written, and no answer is wrong.

**Found by** an independent test of the connector, as a lead.

**How it showed.** Both failed with `PARSE_EMPTY_STATEMENT`. `SHOW TABLES IN ledger` works.

**Cause.** Spark 4.1 prints a namespace and parses it again, and cannot parse the empty one that these tables are in. `listTables()` fails alike at
the root of an Iceberg catalog.

**Fix.** `TableListing`, a rule of the session extension, answers that listing with rows whose namespace Spark does not parse. `SHOW TABLES` is unchanged.

**Test.** `ConnectorTest.theSessionsCatalogListsTheTables`. Its `soItDoesWithoutANameAfterUse` is an expected failure.

**Cost.** It rests on how Spark 4.1 reads those rows.

**Tried and failed.** By reading only. Without a name, Spark parses the current namespace before it makes any plan, so only a parser in the place of
every session's own could help. A namespace such as `default` would change what `SHOW TABLES` prints, and give each table two names, which Spark's
cache takes for two tables.

For `ADD JAR`, `LateJarTest.theSessionsCatalogListsTheTables` is expected to fail.
