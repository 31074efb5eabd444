# Renaming a table failed an open Trino transaction

Fixed. No answer was wrong.

**Found by** an independent model tester.

**How it showed.** The transaction's next read of the table failed with "There is no table named …".

**Cause.** A transaction keeps the version that it first read, but each request for that version went by the table's name.

**Fix.** On `not_found`, `ScannedTables` looks for the table with the scan's id, and remembers its name.

**Test.** `CatalogIT.aTransactionKeepsItsTableThroughRenames`.

**Cost.** If the table was dropped, or another has taken its name, that search may ask for every table once.
