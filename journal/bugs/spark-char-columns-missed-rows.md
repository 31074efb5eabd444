# Engines missed each other's rows in a CHAR column

Fixed. Breaks E2, W11, W12.

**Found by** two independent model testers.

**How it showed.** Spark's `UPDATE` and `MERGE` missed a row that `append` had stored unpadded. `query`, `delete` and `merge` missed one that Spark had padded.
With `readSideCharPadding=false`, Spark's `SELECT` and `DELETE` matched different rows.

**Cause.** Only Spark pads a `CHAR(n)`: when it writes, and in some scans under some settings. `import` refused such columns, but the connector made them.

**Fix.** The connector refuses a new `CHAR(n)` column, at any depth. In a table that has one, it pads in every scan, and no test of it rules out a file or a row group, so Spark finds both spellings.
It stores the values, at any depth, without the padding, so that `code = 'ab'` finds them in every engine.

**Values of earlier releases.** An earlier release stored `'ab  '`. On that release Spark finds it by `code = 'ab'`, and every other engine shows `'ab  '` and finds it only so. To make them agree, one of three things must change.

| Change | Why not |
| --- | --- |
| The other engines' comparison | Iceberg's and Delta's readers open the files and compare for themselves, and Iceberg and Arrow have no padded type. Mending only `query`, Python and Trino would set them against those |
| Spark's comparison | Its jobs would silently stop matching their own old rows, and their merges would double keys |
| The stored value | Retained versions and backups must keep their files. In the newest version, a program that looks for `'ab  '`, which is right today, would silently miss the row |

So only the table's owner can decide on the last, with `UPDATE t SET code = code` in Spark.
Only Spark shows the padding, as to `length` and `LIKE`.

**The refusal.** The stored `'ab  '` does not say whether its writer meant the spaces, and Ledgerline changes no stored value unasked. All three options try to make the engines agree; it was overlooked that one can decline to answer.
`CharPadding` refuses plans, splits, summaries, Iceberg's scans, the row commands and exports of a version with such a column, unless that version has the property `charPadding=removed`.
The connector, packing and `verify` say that they know of the padding, by a feature in their header, as for deletion vectors. Backups, appends and the feed compare no values, and are not refused.
The property is the owner's word, since checking it would take a read of every file. Its absence is the mark, so no stored table needs a change, and a restore that would make it false is refused.

**Test.** In `ExactValuesTest`: `noNewColumnIsAChar`, `aCharColumnOfAnEarlierTableIsComparedAsItIsRead`, `enginesAndStatementsMatchTheSameRowsOfACharColumn`, `paddingThatAnEarlierReleaseMayHaveStoredIsForSparkAloneUntilItIsRemoved` and `aNestedCharIsStoredWithoutItsPaddingToo`.
The scripts of clients/15 and clients/16 were replaced by copies that create their table over HTTP. That of engines/12 needs a copy whose table has the property, since its `query` is now refused.

**Cost.** `CHAR(n)` must become `STRING` or `VARCHAR(n)` in `CREATE TABLE`. Conditions on existing ones prune nothing, and they are read by row. A table that never held padding is refused too, until its owner sets the property.
