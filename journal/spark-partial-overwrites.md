# Spark's overwrites of a part of a table

## The problem

Jobs that move over from Delta Lake reload a day by a dynamic overwrite or by `replaceWhere`. We refused most spellings of both, and got two wrong:
[`saveAsTable` emptied the other partitions](bugs/spark-dynamic-overwrite-emptied-other-partitions.md), and [`REPLACE WHERE` took rows outside its condition](bugs/spark-replace-where-took-other-rows.md).
Refusing those too would lose no row, but each such job would have to be rewritten. So they now do what Delta Lake 4.4.1 does. `DynamicOverwriteTest` and `ReplaceWhereTest` run each on both.

## One plan for each meaning

Spark plans the same wish in four ways, and passes the options on unread. `ResolveOverwrites` turns all into `OverwritePartitionsDynamic` or `OverwriteByExpression`.
Deciding in the write would have been shorter, but the plan would then say that everything is replaced, and the guard on copies believes the plan. It also gives `saveAsTable` its columns by name.

| How to tell `saveAsTable` from `CREATE OR REPLACE TABLE` | Why not, or why |
| --- | --- |
| By the plan | It is the same as that of `writeTo(…).using(…).createOrReplace()` |
| Spark's mark for such writes | Spark sets it only for a `format(…)` that asks for it, and our users name none |
| The stack at the commit | Spark Connect runs the plan after the writer has returned |
| The stack when the writer loads the table, noted for the thread's next analysis | Chosen |

## Dynamic overwrites

Tasks report their partitions' values, so the driver holds one entry for each written partition and none for a file. Executors list the old files and compare parsed values, since writers spell `1.5` or a time in several ways.
A commit's condition has room for 1,500 bytes. It names the partitions exactly if they fit, else each column's values, else their ranges. A wider condition costs listing and conflicts, never a row.

## Conditions on other columns

| Option | Why not, or why |
| --- | --- |
| Refuse them, as before | A range of times in an unpartitioned table is a common `replaceWhere` |
| A `MERGE` with `BY SOURCE` | Spark then chooses no files, and rewrites all |
| A `DELETE` and an append | Two commits |
| A second job before the one commit | Chosen. A task reads the tested columns of each planned file, and copies the other rows of those that have both kinds |

Spark hands a table only a translation of the condition, so `PlanReplaceWhere` builds the write from the expression itself. Split files are rewritten even in a table with deletion vectors. Nothing was timed.

## Where we differ from Delta Lake

We refuse what it ignores: `replaceWhere` on an append, the dynamic option on `createOrReplace`, and rows under a condition that is always false.
We follow two of its oddities, since both keep rows: in a dynamic session, `overwrite(lit(true))` is dynamic, and so is an `insertInto` with the option `static`.
We guessed that it refuses `overwriteSchema` in a dynamic session. It does so only with `partitionBy`. Without, `saveAsTable` replaces all rows, and so does ours.
