# Changing columns

## The problem

No column could be renamed, dropped or widened, short of copying 60M files. Fields had [ids and keys](field-ids.md) already, and every
reader honoured the physical names of imported tables. The options below were weighed by reasoning; only the chosen ones were built.

## How readers find a column

| Option | Why, or why not |
| --- | --- |
| By Parquet field id, as Iceberg does | Its writers could go on after a rename. But most files have no ids, so names are needed anyway, and three readers would need a second lookup |
| By a physical name that never changes, as Delta does | Chosen: no reader changes. The price is that other people's writers must use that name |

A new column keeps its own name in files unless some file may hold that already, so one rename does not make all later columns awkward.

## Writers that began earlier

Actions name columns, so after a swap a late commit would give each column the other's bounds. The same holds for a `float`'s bound
`0.1`, which as a `double` lies below the value.

| Option | Why, or why not |
| --- | --- |
| Date the writer by its position | It may have read the schema long before it last heard of the log |
| State a revision, and conflict | Every append in flight would fail |
| State the version, and read the actions by its columns | Chosen. Runs go by key, so they then fit any later schema. The state keeps the version of the last change, so the usual case looks nothing up |

At first a commit that stated no version was simply read by the newest columns. But a program that knows nothing of physical names would then
be read wrongly once a name is reused, and no reader can tell. Such adds are now refused.

Work that has read rows conflicts instead, since its condition and assignments are names too.

## Decimals past 18 digits

Their bounds move to streams of 128 bits. Treating the earlier ones as missing is safe, but plans would keep all earlier files for good.
So readers overlay the two streams, and no run is rewritten.

## What other readers did

- PyIceberg 0.11 converts a literal to each file's own type. After a widening, `kg > 0.1` gave none of two rows that match. I had expected
  its promotion to be right. Such filters are now refused.
- PyIceberg binds a filter to the newest names even for an old snapshot, and Java to the snapshot's. So the table remembers the names that
  have been given up, and one with two meanings prunes nothing unless the client's meaning is known.
- One name mapping serves all snapshots, so it keeps the dropped fields.
- A footer's `float` bound was spelled as a float even for a `double` column, which hid that value. A writer from before a widening would have met this.

Partition columns are refused: each run holds their names and values as text, which plans send as it is.

## Writers that began before a change

| A writer that began before the change | |
| --- | --- |
| `append`, Python, Spark's `INSERT` and streaming writes | lands, in the columns that it meant |
| a merge, update, delete, overwrite or packing; any commit with a `readVersion` | gets `conflict` |
| one of Iceberg's | lands unless it has a dropped column. New ones are refused while any physical name differs |
| your own program | lands in the columns of the `schemaVersion` that its commit states, or gets `conflict` if those have expired |

Adds that state no `schemaVersion` fare like this.

| The table has | Such adds |
| --- | --- |
| reused a name, or renamed a nested field | are refused |
| renamed a column | land. Readers refuse a file that has the column under its new name |
| widened a `float` | land, with bounds that cover both the `float` and the `double` that their text may mean |

Through the Iceberg catalog, a name that has meant two columns prunes no files, unless a Java client names its snapshot, as Spark does.

A struct must keep one of the fields that it began with.
