# Forgetting vacuumed paths

## The problem

A path whose file vacuum deleted may be added only if it has a file again. [Keeping every such path](bugs/deleted-file-committed-after-a-week.md) did that, but the user vacuums 3M a day.
A year is 1.1 billion paths, stored twice. Each vacuum asked for the size of every object of theirs, and a large commit searched one more run for each 8 to 16 million.

## Options

These were weighed on paper.

| Option | Verdict |
| --- | --- |
| Drop old tombstones | The loss that made us keep them |
| A filter of fixed size | It fills up, and then says yes to everything |
| Take `Ledgerline-Position` for the age of the files | Our first plan, and wrong. It dates the request. A writer can store a file, stand still for a week, and get a new position before it commits, as the Java client does by itself |
| Always look for each file | Safe, but a second round trip for every commit on S3, 2M requests for a merge, and no table without files |
| **Keep a day. Of the rest keep a range of paths and a slot, and look unless the writer states a position from before it stored** | Chosen |

The range spares writers that state nothing when paths ascend, as with dated folders. The day keeps the slot behind every writer that is still at work.
A table with under 100,000 vacuumed paths forgets nothing, so small tables behave as before. [The protocols](../docs/protocols.md#vacuum) give the argument, and `ForgottenPathsTest` forces each of its cases.
In the simulation about half of the vacuums forget everything at once, and a third of the commits state a position.

## What is left

Lasting claims cannot be forgotten: a delete of theirs may still land, so no look helps. They grow with crashed vacuums and dead writers, not with age.
A dropped tombstone stays in the store until cleanup's floor has passed it, which takes the retention period.

## An old table beside a young one

2M hashed files in a directory in memory. `bench age` added 1M slots, a third of a week's, and 12M vacuumed paths; a year's leave the same state. Writers stated a position. The machine was busy, in pairs 2 and 3 very much so.

| Young; old | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Commits, p50 ms | 3.5; 3.5 | 22.7; 12.9 | 5.4; 7.0 | 3.4; 4.1 |
| One id, p50 ms | 2.6; 2.5 | 14.7; 7.3 | 3.9; 4.5 | 2.5; 2.9 |
| Small plans, worst p99 ms | 17; 79 | 140; 252 | 25; 169 | 17; 16 |
| Start to first plan, s | 1.47; 1.46 | 8.0; 2.6 | 2.39; 2.52 | |

The old table's long tails were the benchmark's own: it counted a million objects during the run, and sent its requests late. Pair 4 is without that.

## The details as built

Vacuum takes expired removal records, leaves out the paths that are live or were removed again later, and logs a
**claim** on the rest. The sequencer checks both conditions again as it accepts the claim, marks the versions that list
those files as expired whatever the retention becomes, and from then on refuses to add a claimed path. Files are deleted
only after that. The claim is dropped only by the vacuum that made it, and only if no other has joined in.

A delete that the store did not answer may land at any later time. So if a batch of deletes succeeded only on a retry,
vacuum claims those paths, 1,000 at most, for good before it drops the claim on the rest. If a batch fails, the whole claim
is left for the next vacuum, which joins in, and leaves out whatever is live or in a removal record. A file that the store
refuses to delete holds up no other, and vacuum ends with `forbidden`.

A file that the store dates after its removal may be a new one under the old name, so vacuum only lists it in a note (see
below). One that arrives while vacuum deletes cannot be spared. So before the claim is dropped, the deleted paths enter a
**tombstone**. The sequencer adds such a path only if the store has its file, or it lies under the imported root.
Tombstones and lasting claims have a second copy, from which whoever meets damage puts the first back.

Vacuum **forgets** the tombstones that are over a day old, but for the newest 100,000 paths, and any of which both copies are lost. Of them all the table keeps
only the lowest and highest path, and a slot F that was the log's newest at some moment after their last delete was answered. The sequencer looks for the file of each add between those paths,
unless the commit states a `storedAfter` beyond F. No clock is needed, since at a commit's turn each delete of one of its paths is in one of these states:

| The delete | What keeps the path out |
| --- | --- |
| may still land | a claim, and no claim is ever forgotten |
| was answered, and has a tombstone | a look that began after the tombstone was logged |
| was answered, and is forgotten | a look that began after the range and F covered it. Or the writer saw a slot after F before it stored the file, which is thus younger than the delete |

`append`, `optimize` and Spark's tasks list their files in notes, `_staging/write-<milliseconds>-<id>`, before storing them.
The notes are deleted after the commit. Vacuum claims the paths of day-old notes that are neither live nor in a removal record, and keeps
that claim for good. So either the writer's commit comes first and the sequencer refuses the claim, or the claim comes
first and it refuses the commit. The day only spares slow writers; nothing rests on it. Each such claim takes in the
finished ones before it, so commits probe one run however often this happens.

A versioned bucket that is set back forgets claims, but gets no deleted object back. So the sequencer keeps **witnesses** there, each named by a version, and vacuum
deletes those of the versions that it gives up before it deletes files. Versions before the oldest witness count as expired. If none is left,
the table is loaded only if it has at most 10,000 files and they are all there; otherwise it needs `recover`.

## The rule as built

In a bucket without versions, a tombstone is held for up to an hour, since the delete can land again until its signature is 15 minutes old by the store's clock.
A day later it is forgotten, but for a range of paths and a slot F after their last delete.

| A path's delete | What keeps a commit from adding it without a file |
| --- | --- |
| may still land | a claim, and no claim is ever forgotten |
| was answered, and may land again | a held tombstone, which refuses the path |
| was answered, and has a tombstone | a look for the file, which began after the tombstone was logged |
| was answered, and is forgotten | a look that began after the range covered it. Or the writer saw a slot after F before it stored the file (`storedAfter`) |
