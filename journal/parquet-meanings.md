# Types that Parquet stores as bare numbers

## The problem

Ninety minutes from pyarrow and Polars were stored as 5400, 5400000000 and 5400000000000 in one column. Parquet has no duration, so the unit is only in the footer's `ARROW:schema`.
We saved 60 files of one type each from pyarrow 25, pandas 3 and Polars 1.44, and appended them. Durations at every depth, periods (January 2026 became 672), intervals (which end is closed was dropped),
`bool8`, tensors and Polars' `Int128` (16 bytes) lost their meaning without a word. Spark's intervals are bare numbers too. Half floats, `date64` and the other times were right, since these writers annotate them.

## Durations

| option | result |
| --- | --- |
| Microseconds in a `long` | Existing columns hold earlier batches in the writer's own unit, so a job that always sent nanoseconds would begin to mix units |
| ISO 8601 text | Says what it is, but neither sorts nor sums |
| Always refuse | Safe, but a `timedelta` column is ordinary in pandas |
| Seconds in a `decimal(28,9)`, and only into decimal columns | Chosen. It holds every value of every unit, and the old `long` columns refuse it |

`--stored-types` keeps such jobs running. A table's own files are never read by these notes: other engines go by the table's type, and files that were registered earlier must give the same answers.

## Extension types

A list of known extensions would never be complete. One without parameters gives a stored value one meaning in all files, so it is stored. One with parameters, such as a period's frequency or a tensor's shape, is refused.
So is an annotation newer than the reader. Parquet allows dropping it, but it may carry a unit.

## Files that DuckDB cannot decode

Its errors name neither file nor column, and one was a native stack trace. Encodings are checked in the footer, since `--register` reads no rows. For all else, a failed statement is followed by a reading of each column by itself, in a new
engine because an internal error ends the old one. That costs nothing unless the command fails, and needs no list of faults.

## The rules in full

| In the file | Result |
| --- | --- |
| A column of another type than the table's | Each value is converted if it converts back to itself, and refused otherwise. So nanoseconds must be whole microseconds |
| A time of day, UUID or JSON | Text |
| A duration; a 128-bit number; Arrow's `bool8`, `date64` or timestamp in seconds | In input: seconds as `decimal(28,9)`; `decimal(38,0)`; `boolean`, `date` or a timestamp |
| An Arrow extension type with parameters, an interval of months, an unknown annotation | In input: refused |
| `GEOMETRY`, `GEOGRAPHY`, `VARIANT`, `INTERVAL`; encryption; `BYTE_STREAM_SPLIT` of decimals or bytes | Refused |
| Spark's legacy calendar | Converted. A timestamp before 1900 is refused unless Spark 3.2 or later wrote it at a fixed offset, and so is a date that only the Julian calendar has |
| A column that the table lacks | Refused in input. In a table's file, queries ignore it and rewrites keep it. Its values appear once you add the column, unless the table has column mapping |
| Statistics in the footer | Believed from parquet-java 1.10, Arrow C++ 12 and DuckDB 1.0 on. In other files, queries skip no row groups |

`--stored-types` reads what is marked "in input" as the bare numbers or bytes that Parquet holds, as a table's own files always are. `--register` needs it for them.
