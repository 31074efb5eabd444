# A commit needs its files

## The problem

A commit could name a file that was not stored. Each way of losing one had its own detector, and each had a gap:
[`rsync --delete`](bugs/write-across-a-replaced-folder.md), and [a vacuum of format 1](bugs/path-vacuumed-in-format-1.md).

## Whether a table needs them

The property `requireFiles` says so, and every new table states it: `true`, unless its definition or its coordinator's `--require-files` says `false`. Tables that `append`, the imports and Spark create always say `true`.
Unsetting it gives `true`. The hash of a create's key is taken before the default is filled in, so a repeat is known by a coordinator with another default.

A table of an earlier release is settled by its first commit that adds a file (`EarlierTable`). That commit carries the new definition, so no version number moves, and release 0.5.0 reads it as any other.
It gets `false` only if that commit lacks a file, and the table has entries of which none of 128 has one. A wrong `true` is a refusal that names its remedy, and a wrong `false` a silent loss. So one file is enough, where 0.5.0 asked for most. While the store denies the look, such a table takes commits as it did, and stays unsettled.
A table with 100 properties has no room, and is sampled for each absent file. A table that is created to be filled is settled so too, since Spark's bundle of 0.5.0 knows it by an equal definition.

A model tester broke the first version in four ways. It kept its sample for the term and logged it with any commit, so a folder that was away for a moment, or the removal of lost files, gave `false` for good.
Filling the default into every create sent 0.5.0's `CREATE OR REPLACE` into a loop. A denied look did not name the remedy. And a merge's second look was a sample of 1,024 everywhere.
The next version let a table that stated nothing take a commit whose look was denied. A model tester got a commit without its file confirmed during a passing 403, so a denied look now always gets `busy`, with the remedy.

### What 0.5.0 did, and why it went

It guessed, for each missing file, by whether most of 15 live entries had theirs. That exempted an empty table, an emptied one, and one that had lost most of its files: just where the check matters.
Tables that mixed files and entries alone then needed two more guesses, stand-ins and placeholders. The exempt tables needed two further detectors, `CopyWatch` for a replaced folder and `Format1Entries` for an old vacuum. A restore had a sample of its own, which [refused a sound one](bugs/emptied-table-of-files-elsewhere.md).
No rule can tell one real append and an absent file from `rsync --delete`, since they leave the same log and store. Only the user can. So the exemptions and both detectors are deleted. Tombstones stay for every table, since they also stop a delete that is yet to land.

The cost: programs that commit entries alone must say `false` once, and such a table has no guard against a replaced folder.

## The look

Every added file is looked for once, before the commit's turn (`RequiredFiles`, `FileSearch`), by the first of these that finds them all:

1. Ledgerline's writers, which looked anyway, and say so in a header. Above 64 files they sample, and so say nothing. Nor does one that may not read the folder.
2. On S3, the coordinator that receives a commit of up to 32 files, beside its look-ups (`EarlyFileSearch`). That saves no round trip, but spreads the requests. It waits 400 ms at most, since it may be cut off from the store.
3. On S3, the coordinator that receives a merge's result. The stored result says whether all were found. If one does not, the commit looks for all of the merge's files.
4. The sequencer, which alone refuses.

A result may be an hour old, so the merge's commit looks again: for all files in a directory, which gets no early look, and in a bucket for all that listings settle and 10,000 of the others.
So in a bucket, a merge of over 10,000 scattered files can miss one that is deleted after its result. Asking for each of 2M would take half an hour, by when the first answers would be as old.

Up to 32 paths take one round trip: one short listing if they are neighbours, and else a hedged HEAD each. After a listing in vain, 200 commits go without. Above 256, the runs are merged by path and each folder is listed, as [bulk work](bugs/look-for-files-stalled-other-merges.md). A path that a listing lacks is asked for once more.

## Options

| Option | Verdict |
| --- | --- |
| Look beside the slot's PUT, at no cost in time | Impossible. A stored slot may be kept by the next term, so a refusal would have written something. A small commit has no earlier request to hide behind |
| Log "this table has files" at its first such commit | One real append would stop a table of entries for good, and one lost first file would exempt a real one |
| Settle a table by a version of its own | It would fail a commit that states its version |
| Refuse a result whose file is absent | A worker may store its files after its result, as long as it does before the commit |
| Believe `storedAfter` | It says when files were stored, not that they are still there |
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
none for a writer that has looked, one listing for ten neighbours, and none at the sequencer after a receiver's look. By the distant store's delays, they should add 0 and 25 ms to a commit at the median, and ten scattered names still about 60. Its merges looked at their commits.
