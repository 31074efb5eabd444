# The feed of changed rows

## The problem

A job that copies a table could follow appends, but stopped at the first merge.

## Options

| option | verdict |
| --- | --- |
| Writers store the changed rows in files of their own, as in Delta | Cheap to read. But every writer pays, a table must opt in beforehand, plain commits and restores have no such files, and vacuum and backup get another kind of file. Not built |
| **The reader subtracts a commit's ended files from its added ones** | Chosen. It works on every table and commit, and a replay is right by construction. It reads each rewritten file twice |

A remove names only a path, so the old entries come from a new route, `commits/N/ended`. `replaced` in the history spares appends that request. The two also replace
Spark's search for re-added paths, which bisected the counts of live files and then asked for each path.

## Updates

A difference has only deletes and inserts. The usual Delta consumer drops preimages and keeps each key's last change, so a delete and an insert of one version would tie,
and it could lose the row. Key columns cannot tell, since they are not unique. So a merge states its key in the commit, and an `update` pairs everything.

## Deletion vectors

A marking commit has one file on both sides. Each side gets a made-up vector that leaves only the rows that the other lacks, so the readers need nothing new, and no
unchanged row is sorted.

## Spark

A stream may not sort or use windows, and a shuffle would tax every append. So one task compares a commit, in Spark's spilling sorter. A rewrite of many gigabytes is slow there.

## What it costs

The command, on a directory and a busy machine, one run each, with 2M rows of four columns in four files:

| | seconds |
| --- | --- |
| a merge of 500 rows that rewrote all four files | 1.9 |
| the append of all rows, as CSV | 6.4 |
| `query` of the same rows | 5.6 |
