# Reads that do no needless work

`query` fetched every file for `LIMIT 1` and `count(*)`: 77 and 148 s on 120,000 files in MinIO. Spark counted 20,000 files in 35 s, against Delta's 0.2.

## When the log is exact

For counts, wherever a `numRecords` is present and contradicts nothing. The coordinator adds those up and lists the other files. `Summarizer.rowsOf` is the one place that takes a file's rows.

For minima and maxima, never knowably. Strings are cut, times are rounded, a maximum may hide a NaN, and any commit may state a bound that is merely true.

| Option | |
| --- | --- |
| Believe the bounds of numbers and dates | Wrong for a writer who states 0 as the minimum of a positive column, which plans allow |
| Mark the entries that our own writers make | Nothing for imported or existing tables, and a new stored flag |
| Read the file with the outermost bound, and plan for values beyond what it holds | Chosen. Right for every type by the rules of plans, whichever file is read first. It costs that file |

Spark takes partial results. It sums the counts, so an empty plan at first gave null for `count(*)`; it now gets a row of 0. The scan is still a `PlanScan`, so the guard on collected rows sees it.
DuckDB gets as many stand-in rows as were counted, from a cross product of ranges. Rewriting the SQL would take constant time, but would have to restate names, `FILTER`, rollups and `random()`.

## Streaming into DuckDB

`read_parquet` wants all of its files first, and our SQL depends on their footers. Only the last option was built.

| Option | |
| --- | --- |
| Insert wave after wave into a table | Its spill grows with the table, and nothing stops early |
| Run the query on each wave | Only for queries without joins or aggregates |
| Arrow's C streams | A second native library and `--add-opens`; a stream serves one scan |
| A table function in Java, fed by other DuckDB instances | Any query, with projection and early stop. Each value passes through Java, and nested ones as text |

Since that costs time for each value, files that are local or fit the bound are still read at once. The driver's chunk reader does not look for errors after the first chunk,
so a refused value could have cut a result short in silence. A marked row now follows each wave.

## Beside Delta on Spark

`verification/peers/compare reads`, on files of 100 rows, with the engines taking turns. Milliseconds: the median, and the worst of three. The old code was not timed again.

| 1,000 files, distant store, seven cores | `query` | Spark | Delta on Spark |
| --- | --- | --- | --- |
| count | 266 (307) | 310 (314) | 857 (942) |
| count of a day | 324 (352) | 357 (392) | 1,690 (1,949) |
| minimum and maximum | 418 (592) | 889 (1,598) | 5,795 (5,980) |
| `LIMIT 10` | 411 (457) | 411 (455) | 603 (614) |
| ten minutes | 341 (348) | 457 (465) | 700 (716) |
| sum of a day | 429 (639) | 1,290 (2,001) | 1,287 (1,471) |
| sum of all rows | 1,976 (2,335) | 4,245 (4,362) | 5,047 (5,213) |

The worst ratio was Spark's on a few small files. It asked for each file's size twice, and now takes the one that Parquet's reader passes on.
In one later run, the sum of a day took 722 (913) against 1,491 (1,670).

| Directory, seven cores | Files | `query` | Spark | Delta on Spark |
| --- | --- | --- | --- | --- |
| count | 1,000 | 67 (73) | 78 (82) | 342 (356) |
| minimum and maximum | 1,000 | 108 (136) | 165 (166) | 1,416 (1,443) |
| `LIMIT 10` | 1,000 | 141 (189) | 93 (97) | 342 (396) |
| ten minutes | 1,000 | 90 (91) | 120 (140) | 477 (527) |
| sum of all rows | 1,000 | 270 (271) | 536 (622) | 980 (980) |
| count | 100,000 | 99 (126) | 126 (134) | 504 (505) |
| count of a day | 100,000 | 90 (101) | 108 (126) | 2,872 (2,875) |
| `LIMIT 10` | 100,000 | 232 (246) | 111 (124) | 564 (604) |
| ten minutes | 100,000 | 133 (143) | 235 (254) | 709 (765) |

`query` ran in a warm process. Large files, and a count of 60M files, have not been timed.
