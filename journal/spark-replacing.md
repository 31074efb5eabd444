# Spark statements that lost rows

## The problem

`CREATE OR REPLACE TABLE a AS SELECT DISTINCT * FROM a` destroyed the table, and `MERGE WITH SCHEMA EVOLUTION` dropped the
new column. Both had one cause: where a connector does not implement an optional interface, Spark often falls back on
something destructive instead of refusing. So we went through the other interfaces and defaults, wrote a test for each
suspicion, and ran those against the unchanged connector on Spark 4.1.4.

| Statement | What the old connector did | Why |
| --- | --- | --- |
| Any replace | dropped the table, then read it: "There is no version 1" | Without `StagingTableCatalog`, Spark drops and creates |
| `MERGE WITH SCHEMA EVOLUTION` | succeeded without the column | Without the capability, Spark ignores the clause |
| A stream with its columns in another order | stored `id = 4, kg = 171798691864` for `id = -1, kg = 7` | Spark fits a batch to its table, but not a stream. The writer read the row's memory by the table's types |
| `DELETE WHERE part = 'a' OR id % 2 = 0` | deleted the partition only | Spark's conversion to the older filters keeps one side of an `OR` |
| `REPLACE WHERE` with such a condition | was carried out | The same |
| An overwrite with `replaceWhere` or `partitionOverwriteMode=dynamic`; `txnAppId` | was carried out without the option | Nothing checks options |
| `INSERT OVERWRITE a SELECT DISTINCT * FROM a`, racing an append | kept the appended row twice; from a cached copy, lost it | The source and the target are loaded at different versions |
| `ADD COLUMN kg INT DEFAULT 5` | added the column without its default | Spark passes the default on, and we did not look |

Wrong guesses: a `SELECT` with that `OR` was right, since reads are translated by other code. An append with `mergeSchema`
and an unknown column was already refused by Spark.

## Replacing

| Option | Why not, or why |
| --- | --- |
| Refuse every replace | Safe, but `saveAsTable` with `overwrite` is how many jobs write |
| Build a new table and swap the names | There is no rename, and the history would be lost |
| Let a version have any definition | Statistics and Iceberg's field ids are numbered by position, and rely on columns only being appended |
| An overwrite if the definition is the same, and a refusal otherwise | Chosen. It is the commit that `INSERT OVERWRITE` already makes |

A replacement that only adds columns could be an alteration and then an overwrite, but that is two commits, and a failed
query would leave the columns behind. It is refused with the remedy. Partitioning and properties that are left unstated
are kept, although Spark means "none" by that: they change no row, and a default retention could shorten the history.

## Which version an overwrite removes

Spark loads the target when it analyzes a statement, and each source again just before it runs.

| Option | Why not, or why |
| --- | --- |
| The target's version | An append in between is copied and also kept |
| The newest version | An append after the read is removed unseen |
| A serializable commit | Right, but it never succeeds on a table that takes appends all the time |
| The version that the query read | Chosen. Spark does not tell a write, so the driver looks it up in the running statement's plan |

That look-up also replaced the flag by which an append knew that it had scanned its own target. The flag lived on one
loaded table, and after schema evolution Spark loads another one, without saying that it is for writing. For the same
reason a table stops reporting a version once it is asked for a rewrite. Otherwise Spark would reload it for the subquery
that picks the files, but not for the scan that reads them.

## Schema evolution

Spark calls `alterTable` while it analyzes, so the columns get a version of their own before the merge runs. It also asks to change
a column to the source's type whenever the two differ, even from `BIGINT` to `INT`, and fails if that is not done. Such a
merge used to work because the clause was ignored. It is now refused before anything is altered, and needs a cast.

## Columns that a file has before its table

A rewrite reads only the table's columns, so it would lose any other for good. Spark cannot carry a column that is not in
the table's schema through its plan, so the task that reads the file refuses instead, at the cost of one more read of its footer.
Columns that hold only nulls pass, and so do the names that Delta Lake makes up, since imported files hold dropped columns, row ids
and an empty `_change_type`.

## Streams and options

Refusing a stream whose schema is not exactly the table's would have stopped every stream from files into a `NOT NULL`
column, and every stream after `ADD COLUMN`. Instead Spark analyzes an append of an empty relation with the stream's
schema, and the tasks apply the projection that results. The casts, the null checks and the errors are a batch's.

Write options are checked against a list of the known ones. A list of dangerous ones would break fewer programs, but each
format keeps inventing more, and one that is missed wipes a table.
