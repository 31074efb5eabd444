# How files get their keys

## The problem

A key index helps only if nearly every file has keys, and it cannot be derived from the log. Imported files, files of plain HTTP
writers and files older than the declaration have none, so someone must read them. Three rules make that hard: background work takes
no version, the plan at a version never changes, and a path that is added again may name other rows.

## Keeping a version's plan still

Only the last of these was built. The others were rejected on paper.

| option | why not, or why |
| --- | --- |
| Each row stores the version from which its keys count | That version is known only when the log takes the run, after the run is written. A job's number in its place needs a list of hidden jobs in the state, and a test in every path of the planner |
| Rewrite the run with more keys, and swap it in at the next commit | A batch of 16,000 files would rewrite an index of 400M keys. A rewrite is also a shortcut that replays may pass over, so coordinators could disagree |
| Results wait in the state, and the next commit applies them | On an idle table of 60M files, 3,700 runs would wait uncompacted and arrive with one commit |
| A mark on the run hides its keys until the next commit | Compaction could not mix marked runs with others, and a second key column would hide the first |
| **Apply at once, and keep the earlier snapshot for plans** | A fill adds the same entries again as a new run. Commits, compaction and checkpoints see an ordinary run, and the planner knows nothing of it. The next commit drops the earlier snapshot |

It costs one more copy of each filled entry until compaction drops the dead row, and an idle table keeps both layouts stored.

The first draft let a replay pass over a fill whose run is damaged, as it does with compactions. That loses files: a later compaction
of the old run leaves out the rows that the fill replaced, and still fits the state that passed the fill over. It would also change
plans. So a fill's run counts like a commit's.

Restore assumed that rows die only with a version. It now looks its paths up again if rows have died since.

## Paths that were added again

Comparing entries cannot tell, since a new file may have the same size and time. Positions cannot either, once the run is compacted, and the
newest runs are compacted every few seconds. So the sequencer reads the commits since the job's version, outside its turn. In its turn it only
checks which of the rows that it found have died since. Those entries enter the log as dead rows.

## One reader

Writers, workers and `verify --data` all hash the stored pages with one class, `FileKeys`. Hashing rows on their way into a file would
have needed code for DuckDB's rows and for Spark's, and a reader as well. DuckDB can read only whole local copies, and Parquet's own
decoders allocate whatever a damaged page asks for. Python hashes its Arrow columns. Its tests have pyarrow write every encoding, and ask
the coordinator for each value.

## Unreadable files

The sequencer remembers them in memory, as bitmaps by run. Storing that would spare one try after each takeover or compaction, but a file
that is put back must be tried again anyway.

## What keys cost a writer

Five million rows of six columns, each with a key of its own, on seven cores with the coordinator. Three runs each, alternately, in seconds.

| writer | no key column | numbers | strings |
| --- | --- | --- | --- |
| Spark | 3.2 to 3.4 | 3.0 to 3.8 | |
| `append` | 2.1 to 2.4 | 3.6 to 4.2 | 4.2 to 4.3 |
| Python, at first | 1.4 to 2.9 | 4.9 to 6.3 | 4.5 to 5.3 |
| Python, now | 1.7 to 2.9 | 3.2 to 3.8 | 3.9 to 4.6 |

Python's append of 100 rows took 12 ms either way. Its hashing was not the cost, at 0.04 s. One `unique` over the column took 2.9 s, and
0.3 s in slices of 65,536. Repeats are allowed, so it makes a second pass only if the slices had many. The gap of `append` has not been profiled.

One worker fills in 100,000 small files on the distant store in 67 to 86 s, with one GET each. Its 64 threads would allow about 55 s.

## Reading one shipment

Commands asked S3 for each file's size before fetching it, 32 files at once. They now take the size from the entry, and fetch 64. That
halves the requests; its gain in time was not measured alone. A hedged ranged read was tried first, and took 0.50 to 0.54 s for a query where
this takes 0.54 to 0.68 on a busier machine. It was dropped because it lacked the longer deadlines that many files need on a slow link.

delta-rs's `QueryBuilder` read one file at a time. With `repartition_file_min_size = 0` and 64 partitions it found 9 of a shipment's 30 rows,
for a reason that was not traced. So the comparison queries it through pyarrow, which is parallel and was right. Spark had not clustered the
100,000 files after ten minutes, so `--clustered` packs a local copy of the same rows first.

## Files that cannot be read

Such files stay in plans by their bounds, and are tried again after pauses that grow. `GET /v1/tables/{table}/keys` counts them.

| reason | remedy |
| --- | --- |
| missing or damaged | put it back, or remove it; `verify --data` lists them all |
| the column has another kind of type, or Brotli or LZO compression | write its rows again |
| over 10 million keys | split it |
| too large for the worker | raise its `--memory`; 1 GiB holds 10 million keys |
