# A new file took the place of an imported one of the same name

Fixed. Listed as formats/16. Breaks B3.

**Found by** the independent test of imports.

**How it showed.** Registering `part-0.parquet` in a table that had imported a file of that name dropped the old rows, and said that it had appended.

**Cause.** An entry's key is its path without its root, and adding a live path replaces its entry.

**Fix.** Any commit that adds a live path with the other root is a `conflict`.

**Test.** `ImportedPathsTest`.

**Cost.** On imported tables, one more pass over the paths of a commit that replaces entries.
