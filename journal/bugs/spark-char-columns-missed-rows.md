# Engines missed each other's rows in a CHAR column

Fixed, but for values that an earlier release has stored. Breaks E2, W11, W12.

**Found by** two independent model testers.

**How it showed.** Spark's `UPDATE` and `MERGE` missed a row that `append` had stored unpadded. `query`, `delete` and `merge` missed one that Spark had padded.
With `readSideCharPadding=false`, Spark's `SELECT` and `DELETE` matched different rows.

**Cause.** Only Spark pads a `CHAR(n)`: when it writes, and in some scans under some settings. `import` refused such columns, but the connector made them.

**Fix.** The connector refuses a new `CHAR(n)` column, at any depth. In a table that has one, it pads in every scan, and no test of it rules out a file or a row group, so Spark finds both spellings.
It stores a top-level column's values without the padding, so that `code = 'ab'` finds them in every engine.

**Why no fix can exist for the rest.** An earlier release stored `'ab  '`. On that release Spark finds it by `code = 'ab'`, and every other engine shows `'ab  '` and finds it only so. To make them agree, one of three things must change.

| Change | Why not |
| --- | --- |
| The other engines' comparison | Iceberg's and Delta's readers open the files and compare for themselves, and Iceberg and Arrow have no padded type. Mending only `query`, Python and Trino would set them against those |
| Spark's comparison | Its jobs would silently stop matching their own old rows, and their merges would double keys |
| The stored value | Retained versions and backups must keep their files. In the newest version, a program that looks for `'ab  '`, which is right today, would silently miss the row |

So only the table's owner can decide on the last, with `UPDATE t SET code = code` in Spark.
Only Spark shows the padding, as to `length` and `LIKE`.

**Second reading.** An independent model reviewer finds that the argument holds. The stored `'ab  '` does not say whether its writer meant the spaces, and Iceberg's and Delta's readers compare it themselves.
The premise is that Ledgerline changes no stored value unasked.

**Test.** In `ExactValuesTest`: `noNewColumnIsAChar`, `aCharColumnOfAnEarlierTableIsComparedAsItIsRead`, `enginesAndStatementsMatchTheSameRowsOfACharColumn`, and the expected failure `alsoWhereAnEarlierReleaseHasStoredThePadding`.
The scripts of clients/15 and clients/16 were replaced by copies that create their table over HTTP.

**Cost.** `CHAR(n)` must become `STRING` or `VARCHAR(n)` in `CREATE TABLE`. Conditions on existing ones prune nothing, and they are read by row.
