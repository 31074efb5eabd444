# What each engine is given through manifests

## The problem

With manifests an engine filters by itself, so its faults become our wrong answers. The catalog listed known faults, and served everything else. Model testers then found five more in plain use, in four engines.
No two of those engines fail on the same files, and a request tells neither Spark from Trino nor Polars from PyIceberg.

## The choice

`Client` lists what each kind of client is tested to read. A new skill is one that no client has until a test grants it. A client that may be either of two gets what both read, and the header `Ledgerline-Engine` gets an engine the rest.

Where the manifests can be written so that the engine is right, nothing is refused: bounds in 16 bytes, and a spec without fields for partitions of null, NaN and -0.0. Only what lies in the data file is refused, and then by the file, so scans that prune it go on.

| Option | Why not |
| --- | --- |
| Refuse PyIceberg every table with an added or widened column | Polars would lose its own reader for good, and packed tables would be refused too |
| Tell engines apart by their version of Iceberg | A guess. Trino 483 sends no name of its own |
| Have PyIceberg plan on the server under this warehouse too | Polars' reader would get those plans, which lack deletion vectors and typed partition values |
| A malformed bound or transform, so that only a filter on the column fails | The error could name no cause, and `!=` reads no bound |

These were weighed by reading the clients' sources, and not built.

## What failed

Listing only the partitions of NaN under the spec without fields made Polars fail: for a floating-point partition column it needs a value of every file. It is now shown no partitions of such a table.

## Not done

The list is of forms of files and of histories of columns. Types are not listed: the model test draws all scalar types against each reader, and no list or map. Flink and ClickHouse share one entry, which rests on tests of Flink and of Iceberg's generic reader.
