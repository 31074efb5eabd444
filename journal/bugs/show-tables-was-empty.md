# `SHOW TABLES` listed nothing

Fixed. Found by using a store of 200 tables as an analyst would.

**Cause.** DuckDB's catalog holds only the tables that a query names.

**Fix.** `CatalogViews` fills a table for `SHOW TABLES`, `SHOW ALL TABLES`, `information_schema.tables` or `information_schema.columns`, and the query reads that. DuckDB's other lists of tables, such as `duckdb_tables()`, are refused.

**Not chosen.** An empty stand-in for each table in DuckDB's catalog would list the engine's own tables too, cannot hold two names that differ only in letter case, and would describe every table just to list names.

**Test.** `CatalogViewsTest`.
