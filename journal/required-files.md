# A commit needs its files

## The problem

A commit could name a file that was not stored. Each way of losing one had its own detector, and each had a gap:
[`rsync --delete`](bugs/write-across-a-replaced-folder.md), and [a vacuum of format 1](bugs/path-vacuumed-in-format-1.md).

## The design

Every added file is looked for once, before the commit's turn (`RequiredFiles`, `FileSearch`), by the first of these that finds them all:

1. Ledgerline's writers, which looked anyway, and now say so in a header. Above 64 files they sample, and so say nothing. Nor does one that may not read the folder.
2. On S3, the coordinator that receives a commit of up to 32 files, beside its look-ups (`EarlyFileSearch`). That saves no round trip, but spreads the requests. It waits 400 ms at most, since it may be cut off from the store.
3. The sequencer, which alone refuses. It looks for a merge's files at its commit.

Up to 32 paths take one round trip: one short listing if they are neighbours, and else a hedged HEAD each. After a listing in vain, 200 commits go without. Above 256, the runs are merged by path and each folder is listed. A path that a listing lacks is asked for once more.
`CopyWatch`, `Format1Entries` and tombstones stay, since they bind exempt tables too. Tombstones also stop a delete that is yet to land.

The property `requireFiles` states whether the rule holds, and `synth` sets it to `false`. Otherwise it holds if most of 15 live entries have files.
That sample is taken only for a missing file or a large commit. If it finds no file, the term asks nothing more until half as many paths as were live have come or gone.

## Tables that mix files and entries alone

Tests and demos do that, and 0.4.0 allowed it. Our own check, a test of PyIceberg and two scripts of earlier bugs failed under the first rule.
No rule admits them all. One real append and then an absent file of a likely size leave the same log and store as `rsync --delete` does. But no row is at risk in two cases, since Parquet takes at least 12 bytes:

- A smaller **stand-in** for an entry that states another size does not count as a file in the sample.
- A **placeholder**, an entry that states a smaller size, needs no file, and does not count against the others.

In a directory, a placeholder still needs its file if most sampled ones have theirs. That exception protects no row. It keeps the one-byte reproduction of the `rsync` bug refused, where a look is free. A bucket has none, as an older script takes the same steps there and expects success.

## Options

| Option | Verdict |
| --- | --- |
| Look beside the slot's PUT, at no cost in time | Impossible. A stored slot may be kept by the next term, so a refusal would have written something. A small commit has no earlier request to hide behind |
| Log "this table has files" at its first such commit | One real append would stop a table of entries for good, and one lost first file would exempt a real one |
| Judge by one live entry | One lost file would lift the rule |
| Believe `storedAfter` | It says when files were stored, not that they are still there |
| Exempt a table that has ever accepted an absent file, or whose sample has one | It helps none of those scripts, whose first absent file follows only stored ones. And one lost file would lift the rule for good |
| Send each HEAD twice | Not built. By the distant store's delays, the slowest of ten would take 37 ms at the median instead of 61, for twice the requests |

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

The table above is from before the writers' header, the receiver's look and the short listing. **Those three are not timed**, at 50 commits a second or otherwise. `RequiredFilesTest` counts their requests:
none for a writer that has looked, one listing for ten neighbours, and none at the sequencer after a receiver's look. By the distant store's delays, they should add 0 and 25 ms to a commit at the median, and ten scattered names still about 60. A merge's look is unchanged.
