# Spark's `catalog.listTables` fails on a Ledgerline catalog

Fixed, also after `USE ledger` and `ADD JAR`. Nothing was written, and no answer was wrong.

**Found by** an independent test of the connector, as a lead.

**How it showed.** Both failed with `PARSE_EMPTY_STATEMENT`. `SHOW TABLES IN ledger` works.

**Cause.** Spark 4.1 prints a namespace and parses it again, and cannot parse the empty one that these tables are in. `listTables()` fails alike at
the root of an Iceberg catalog.

**Fix.** `EmptyNamespaceParser` wraps the session's parser, and takes the empty name within such a listing.

**Test.** `ConnectorTest.theSessionsCatalogListsTheTables`, `soItDoesWithoutANameAfterUse`, and `LateJarTest`.

**Cost.** It knows a listing by the name of Spark's method.

**Tried and failed.** An optimizer rule answered the listing, but came too late without a name, since Spark parses the current namespace first.
By reading only: a namespace such as `default` would change what `SHOW TABLES` prints, and give each table two names, which Spark's
cache takes for two tables.
