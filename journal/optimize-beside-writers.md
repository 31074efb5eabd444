# Packing beside other writers

## The problem

A batch of `optimize` has up to 20,000 files and commits once. A merge of one row in any of them made it drop the batch, say that
there was nothing to pack, and exit with 0. On MinIO, three runs on 1,882 files each worked for 11 s in vain beside a merge every
6 s (daily/02). It also ordered files by `modificationTime`, which is optional: without it, the newest twentieth of the rows ended
up in 12 of 20 packed files (daily/05).

## After a lost race

Only the chosen option was built; the others were judged by reading.

| Option | Why not, or why |
| --- | --- |
| Repeat the batch without the taken files | It takes as long as before, so it loses again |
| Always use small batches | Every run pays, and leaves files far below the target |
| Have merges wait for packing | Background work would hold up corrections, and a killed run would hold them until a lease ends |
| Store where each row went, and translate the loser's deletes | The only one that loses no work. It needs deletion vectors first |
| Cut the rest in four, pack each, then join the results in the same way | Chosen. A loss quarters the window, and the join reads few files. A run without losses does the same work as before |

Each loss leaves at least one file out, so the recursion ends. A conflict for which no taken file is found is passed on.
A batch that lost writes its rows again for each level and once for the join. The pieces stay until vacuum.

Which files were taken comes from the change feed, which is read before and after each rewrite. A new plan would cost the whole
table each time. This also ends a second loss: a late batch used to fail for any file that had gone since the run began.

A run that packs nothing because others held its files exits with 4. The Java call returns its counts as before. The check of the
row commands accepts that status from `optimize` only with that message, and only if a merge or delete may have been open.

## Order of arrival

| Option | Why not, or why |
| --- | --- |
| The coordinator fills in the time | Free to read. But plans promise the committed values, a repeated request must keep its digest, and stored tables would gain nothing |
| Keep the adding version in each entry | Runs are written before their version is known, so compaction would have to fill it in |
| Read the feed backwards until every undated small file is found | Chosen. It costs nothing where writers send times, and otherwise the commits since the oldest unpacked file |

Files whose commits have expired come first, which is right, and by path among themselves, which may not be.

A table with [automatic upkeep](automatic-upkeep.md) has merges wait for the last step instead.

**Tests** `OptimizeTest`.
