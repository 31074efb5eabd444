# Spark's `catalog.listTables` fails on a Ledgerline catalog

Open. Nothing is written, and no answer is wrong.

**Found by** an independent test of the connector, as a lead.

**How it showed.** `spark.catalog.listTables("ledger")` fails with `PARSE_EMPTY_STATEMENT`, and so does `listTables()` after `USE ledger`.
`SHOW TABLES IN ledger` works.

**Cause.** Spark 4.1 prints a namespace and parses it again, and cannot parse the empty one that these tables are in. `listTables()` fails alike at
the root of an Iceberg catalog.

**Test.** `ConnectorTest.theSessionsCatalogListsTheTables`, an expected failure.

**Tried and failed.** By reading only. The tables would need a namespace, such as `default`. That changes what `SHOW TABLES` prints, and gives each
table two names, which Spark's cache takes for two tables.
