# Serving PyIceberg

## The problem

The catalog was written against Iceberg's Java client. PyIceberg 0.11.1 could not read at all without a property. With it,
`count()` gave 9 for 110 rows, and filters on a partition column that the files lack found nothing. Reading its source and
running it showed more: the integer 0 and `false` read as null, and a filter on such a column found no rows unless the column
was also selected. By its source, one null partition value fails the whole plan.

## Record counts

The Java client takes -1 for "unknown". The specification has no such value, and PyIceberg and Polars add it up.

| Option | Why not, or why |
| --- | --- |
| Refuse files without `numRecords` | Any statistic may be missing |
| Send a residual that is not `true`, so that PyIceberg reads the file | Polars adds the counts up regardless |
| Read the footers for every plan | On S3, one request for each file each time |
| Take the count from the footer that is checked anyway, and remember it | Chosen. It follows the schema, so it costs no further read |

The counts are remembered as one bitmap for each bit, beside the bitmaps of checked files and under the same bound. An
array for each run would take 256 MB for 32M files when one of them had been planned.

## Partition values

PyIceberg passes a task's JSON values on without converting them, and tests them for truth. It names itself in a header,
so it can be served differently.

| Value | What is sent | Why |
| --- | --- | --- |
| Date, timestamp | days or microseconds | Those are its internal forms |
| Null | `""`, or `false` for text | Its model rejects null. Both count as no value, and Polars cannot take either for a value of the column's type |
| 0, `false` | the value, and an `initial-default` in the schema | It falls back on the default. A null then reads as 0, so that is refused instead: every table by hour or flag has the zero, and few have the null |
| Decimal, binary | refused | A JSON string or number always validates as `str` or `float` first |

Refusing every file that lacks a selected partition column would have been simpler, but would shut PyIceberg out of every
partitioned table that was imported from Delta Lake. The refusals apply only to the files of the plan, and only if the scan uses the column.

This rests on how one version behaves. `.ci/tools` pins it, and `test_pyiceberg.py` tries every type with files that hold
the column and files that do not.

## Polars

Its own reader fails on files without field ids. It also fails on any filter, since it reads bounds that PyIceberg leaves
unset for a server's plan. Both are errors and not wrong answers. By its source, a position delete file in ORC would make it fall back on
PyIceberg, but every PyIceberg user would pay for that trick, and `reader_override="pyiceberg"` does the same. Only a [guarded plan](bugs/iceberg-handle-outlives-a-drop.md) makes it fall back.

## PyIceberg 0.12

By its source, 0.12.0 renamed the property to `scan-planning-mode` and reads it only from the catalog's settings, not from a table's. `/config` now
sends both names. 0.12 itself has not been run against it.
