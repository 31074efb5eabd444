# A commit needs its files

## The problem

A commit could name a file that was not stored. Each way of losing one had its own detector, and each had a gap:
[`rsync --delete`](bugs/write-across-a-replaced-folder.md), and [a vacuum of format 1](bugs/path-vacuumed-in-format-1.md).

## The design

The sequencer looks for every added file, beside the commit's look-ups and before its turn (`RequiredFiles`, `FileSearch`). A merge's are looked for at its commit.
Up to 32 paths take one round trip. Above 256, the runs are merged by path and each folder is listed. A path that a listing lacks is asked for once more.
`CopyWatch`, `Format1Entries` and tombstones stay, since they bind exempt tables too. Tombstones also stop a delete that is yet to land.

The property `requireFiles` states whether the rule holds, and `synth` sets it to `false`. Otherwise it holds if most of 15 live entries have files.
That sample is taken only for a missing file or a large commit. If it finds no file, the term asks nothing more until half as many paths as were live have come or gone.

## Options

| Option | Verdict |
| --- | --- |
| Look beside the slot's PUT, at no cost in time | Impossible. A stored slot may be kept by the next term, so a refusal would have written something. A small commit has no earlier request to hide behind |
| Log "this table has files" at its first such commit | One real append would stop a table of entries for good, and one lost first file would exempt a real one |
| Judge by one live entry | One lost file would lift the rule |
| Believe `storedAfter` | It says when files were stored, not that they are still there |
| Exempt our writers, which look for themselves | Not built. It needs a new option of a commit. Dropping their own look before the commit would win the round trip back too, except on an empty table |

## Figures

0.4.0 and this change took turns, three runs each, on a **busy machine** (load 12 to 17 on 32 cores). One coordinator, and one writer with ten real files in each commit.
The distant store is MinIO behind `bench relay`. The merges added the same paths in every run, in four folders.

| | 0.4.0 | With the look |
| --- | --- | --- |
| Directory, commit, p50 ms | 13.9, 15.0, 15.1 | 15.3, 15.6, 16.0 |
| Directory, commit of a merge of 200,000 files, s | 0.14, 0.28, 0.42 | 1.26, 1.26, 1.13 |
| Distant, commit, p50 ms | 151, 143, 147 | 218, 212, 231 |
| Distant, commit, p90 ms | 192, 173, 189 | 287, 271, 292 |
| Distant, commit of a merge of 10,000 files, s | 0.39, 0.42, 0.47 | 1.23, 1.03, 1.17 |
| Requests and round trips for one file on S3 (`StoreRequestsTest`) | 8 and 3 | 9 and 4 |
| The same with `requireFiles=false` | 8 and 3 | 8 and 3 |

The round trip costs 70 ms and not 25, which fits its being the slowest of ten HEADs. It also holds one of the sequencer's request threads.
Not timed: 2M real files, which would take about 10 s on a directory at this rate; many writers at once; and a merge whose files are under 2% of their folders, where each takes a HEAD.
