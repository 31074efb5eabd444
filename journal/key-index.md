# The key index

**Problem.** A worker's file holds about 100 ids from all over their range, so bounds rule out little: one shipment's plan kept 4,900 of
20,000 files where 30 held it. At 60M files there are 6 billion keys, and a coordinator has 1 GiB.

## Choices

Options without figures were reasoned about, not built.

| question | chosen | instead of |
| --- | --- | --- |
| Hash | 40 bits for every run, so false files depend on the hash alone: 0.005 a value | a width by the run's size, under which compaction would change a plan |
| Coding | Elias-Fano of the distinct hashes, then packed rows: 4.44 bytes a key if all differ, 2.91 if each is in six files of the run, 2.87 in `synth`'s table (3.9 for each live key) | Elias-Fano of (hash, row), which takes 4.4 in each case |
| Finding the page | one directory entry for 64 pages of fixed size, and interpolation: one read of 12 KiB, 3 to 7 µs a run, 0.5 µs in an inline one | an entry for each page, about 48 MB at 60M files |
| Renumbering in a merge | merge the paths again into plain tables; pieces go through the local disk if those do not fit | remembering the order during the first pass; succinct tables, which still do not fit 256 MiB |
| Merging | rounds up to the page that ends first, sorted by buckets | a heap, whose cost grows with the inputs |
| Long lines | keys are hashed and sorted as they arrive. A file with 11M keys took 3.5 s at 256 MiB, with a peak of 203 MiB | a higher limit on lines |
| Keys of other columns | kept, and never dropped by a merge | dropping them, which would let compaction change an older version's plan |
| Compaction tiers | by rows, or by bytes of keys / 512 if that is more | by rows, which would rewrite a few packed files' keys with each small merge |

The first attempt streamed only lines past 2 MiB. One just below that took nearly all of a small heap's share for commits, and the run's
writer then found no room. Streaming now begins at 256 KiB.

## What keys cost

`KeysBenchmark`, processor time on a busy machine. A commit of 10 files with 100 keys each takes 91 to 113 µs to parse and write, against 27 to 31
without, and 4,874 bytes of the log against 230. Each stored run gains an object for each 32 MiB, so a checkpoint makes one more PUT.

Nanoseconds a key, as ranges of three alternating runs:

| | write 6,667 files | write 65,536, which spills | merge 64 runs | merge 8 |
| --- | --- | --- | --- | --- |
| first version | 38 to 43 | 69 to 72 | 47 to 54 | 41 to 60 |
| sort with known bounds, and insertion by arithmetic | 29 to 39 | 56 to 66 | 43 to 49 | 33 to 39 |
| and packing by words | 32 to 40 | 50 to 65 | 39 to 52 | 37 to 43 |
| the same, in a second series | 25 to 31 | 42 to 49 | 31 to 36 | 28 to 34 |
| and adding in bulk, with no sort of a lone input | 24 to 28 | 47 to 52 | 32 to 36 | 31 to 36 |

Only the first step stands out from the noise. The last cut a full checkpoint, whose merges often have one input, from 51 to 34 s of processor time (one run each).

## The job

Five columns and random ids; single runs with every answer checked.

| | result | target |
| --- | --- | --- |
| One shipment, p99, directory, with the merge | 19 ms at 8M files; 29 at 60M, both before the planner was rewritten | 20 |
| …distant, 4M files, two coordinators, no merge | 98 ms; 136 if the keys do not fit the local disk | 120 |
| …with a merge of 300 tasks, all processes on seven cores | 810 ms, and the other plans 756 | 120 |
| Full checkpoint of 8M files | 12 to 17 s, so about 90 s at 60M. At 256 MiB, 44 s with a peak of 203 MiB | 60 |
| Merge of 2M files | 17 s, of which plan and commit 0.8 | 5; 2 |

The merge waits for its workers, which had three cores for 200M keys. About 60% of their time is the benchmark's own model of the ids. Working those out side by side
gave 14 s, and was not kept. On the distant store, the slowest plans by key still wait 80 to 90 ms for keys that have not been fetched ahead. The guess was that these are a
checkpoint's newest run. Fetching those with its entries gave 89 ms but more mean time in the store, so that was not kept, and the cause is open. The 136 and the 810 were measured with it.

A restore reads the whole index of each run from which it brings a file back, since nothing leads from a row to its keys.
