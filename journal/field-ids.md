# Field ids

## The problem

Statistics were keyed by a leaf's place in the schema, so nothing could be added inside a struct, renamed or dropped without
rewriting runs. The Iceberg catalog made ids up, and data files had none. Iceberg's generic, Arrow and Flink readers therefore
failed on any struct in Ledgerline's own files, and Polars' own reader on all of them.

## Where the ids are kept

| Option | Why not, or why |
| --- | --- |
| A component of `Field` | It breaks `new Field(…)`, and a schema that is read back no longer equals the one that was sent. Arrays and maps would need components too |
| In each field's `metadata`, as Delta does | The same inequality, also in JSON. Spark carries metadata from one table's columns into the next |
| Always beside the schema | A create's key is hashed with its definition, so a repeat across the upgrade would not match. A definition at the size limit would pass it |
| Beside the schema, only once they differ from what it implies | Chosen. Older tables need no migration, and each of their versions has ids. The price is that the numbering rules belong to the format |

The rules are those that the catalog had used. A table written by 307fced9, with and without column mapping, gave the same
schema, name mapping and partition spec before and after the upgrade. They had one fault: adding a column that brought a
Delta id to a table without any renumbered all other columns. Now the others keep theirs. Only such a table differs from before.

Keys are a second number, and not the ids, because runs hold a column in 16 bits and existing runs hold positions. Leaves
count in the order of their arrival. So the leaves of any earlier version are those below some count, which both the match of
a repeated commit and Iceberg's schema ids rely on. A drop will need to keep its key as a gap.

## Writing them

DuckDB has `FIELD_IDS`, but Spark's writer cannot number a list's element, and ids on only some fields break Iceberg. The
footer is rewritten for the checksums anyway, so one function sets the ids for both writers, with the same pairing of fields
that the catalog uses to judge a file.

A rewrite keeps columns that the table lacks. Had the others ids, the catalog would refuse the file once the table gained that
column. Such a file gets none.

An export with column mapping used to number added columns from Delta's greatest id. It now states the table's ids, members'
included, so that importing it again agrees with the files.

## What the readers did

The tables had a struct, a list of structs, a map of lists and an added column, and files from `append` and Spark: plain,
with column mapping, with ids as after a nested add, and with files of 307fced9 among them. One foreign file had its two ids swapped.

| Reader | Own files | Swapped ids |
| --- | --- | --- |
| `query`, the Spark connector | right | right, by name |
| PyIceberg 0.11, Polars 1.44 through it, Iceberg 1.12 on Spark | right | refused by the catalog |
| Polars' own Iceberg reader | right; still fails with a filter, or on a file without ids | refused |
| delta-rs 1.5 and Polars on an export | right; with column mapping only delta-rs' SQL reads it, as before | right |
| Delta 4.4 on Spark | right | right |

## What it costs

A file that Ledgerline wrote for one table is now foreign to a table whose columns have other ids: `append --register` and the
catalog refuse it, and plain `append` copies it. That includes importing an export without column mapping, if the exported
table's ids were not the implied ones.
