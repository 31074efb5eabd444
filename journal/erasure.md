# Erasure

## The problem

A trial user needed five commands and a shorter retention to get one customer's rows out of the data files. Nineteen minutes later six objects of the log still held the address,
which had been a file's minimum and a delete's condition. Nothing forced cleanup, and nothing confirmed it.

Reading the formats gave a longer list. A value can lie in a file behind a vector, a removed file, a spare, an uncommitted file, a staged source, a half-written file, an empty folder's name,
a dead row of a run and its indexes, a slot and its copy, a merge's plan, a key set, a job's input, a removal record, a claim, the two ends of the forgotten paths, a refusal's reason, an Iceberg manifest, and a coordinator's disk.

## The decision: erase by age, not by search

| Option | Why not, or why |
| --- | --- |
| Search the store for the value, and rewrite what holds it | A condition is no value. `customer_id = 7` must also take the address that is a bound of another column, and a hash among the keys. Not built |
| Copy the table without the rows, and swap the name | Copies all data, gives the table another id, and stops ingest. Not built |
| **Make one version clean, and remove all that stems from earlier ones** | The coordinators never learn the condition, and vacuum, the full checkpoint and cleanup already do the removing. Built |

[The protocol](#the-steps) adds one entry to the log and one field to a claim. Nothing records progress, so a repeat is the same code as a first run.

### Which version is clean

A delete's own version is not enough. A restore can land just after it, and packing can commit a file in which the erased rows are only marked.

- A first sketch had the sequencer search the commits since the delete for those two. On a table that packs every second it would never have found a gap, or needed a hold that a killed command leaves behind for a minute.
- Instead the sequencer first bars both, at whatever version is newest, and the command then reads exactly that version. The second reading is the check that users asked for, too.

Packing's case looked theoretical. It occurred in the first ten erasures beside automatic upkeep, and the bar refused that commit.

### Giving up and expiring are two steps

On a table with overlapping merges, some merge always holds a version just behind the newest. If erasure waited for them before it logged anything, compaction would meanwhile merge its removals with later ones,
which the next merge holds. So the entry comes first, and keeps those records in a bucket of their own. Open merges go on, and vacuum follows when they have ended.

### Paths that must be remembered

Claims are kept for good, and tombstones for a day, so that no late delete takes a committed file. In a table that is partitioned by the address, their paths are the address.

| Option | Result |
| --- | --- |
| Forget tombstones at once | Unsafe for an hour in a bucket without versions, and no answer for claims |
| Keep only the file's name | Users' names can hold values too, and `part-0.parquet` would be refused in every folder |
| **Keep a hash of each path** | Every commit of such a table hashes its adds. Tables without an erasure do not |

| A commit of 1M adds, beside the same commit to a table without an erasure | Extra time, three pairs |
| --- | --- |
| 128 bits as text, sorted in a tree, on one thread | 0.7, 1.5, 0.9 s |
| 63 bits as numbers, one pass for all claims, on all cores | 0.7, 0.4, −0.2 s |

Those commits took 2.6 to 4.6 s on an overloaded machine, so the figures are rough. Two paths with one hash cost a needless look or refusal, and never a file.

### Uncommitted files

Vacuum gives a writer a day. Claiming all noted files after a short wait would refuse every long Spark job that runs beside an erasure. So the command reads those files, and only the ones with such a row go.
Iceberg's writers leave no notes, and a stream's checkpoint may be all that knows of its files, so erasure waits for them and then refuses.

### Backups

Deleting from a folder of backups what the newest does not need would save the copying. But a second backup may be relying on a copy at that moment, and a late delete can hit a run that was copied again under its name.
So `--drop-earlier` copies all into a new generation and drops the others whole. The price is one full copy, which a kill does not resume: what a killed attempt left may hold rows that were erased since.

## Cost

6M files with 12 columns and 2.1M removal records, on a directory, with one coordinator of 1 GiB on a busy machine, beside 50 commits and 50 plans a second. One run. The table has no data files, so no row was read.

| Step | Time |
| --- | --- |
| Vacuum of all removal records | 33 s |
| All after it | 8.1 s, against 5.3 for `checkpoint --full` |
| The whole command, a second time | 7.6 s |

All 4,016 requests beside the first erasure succeeded. The p99 was 27 ms for commits and 20 for plans, and had been 53 and 35 in the ten cold seconds before. The coordinator peaked at 684 MiB.

At 60M files, expect the full checkpoint's two minutes, and a vacuum of whatever the retention has gathered: on S3, nine minutes for a million files. Neither was run.
Rewriting only the runs that have dead rows would save nothing there, since all large runs have some. Deleting only the removed files that may match would need their statistics, which compaction drops.

## What went wrong

- Vacuum first ran after the test of uncommitted files. A removed file with a newer date is only noted by vacuum, so it would have stayed. It now runs before.
- `--drop-earlier` first copied from the table. It then took a rotted file for sound, and deleted the only good copy. It now makes an ordinary backup, and copies from that.
- Files with vectors were first rewritten only if a hidden row met the condition. After `SET gone = true`, an erasure of `gone` left the row's earlier form, with all its values. Nothing links a row to its earlier forms, so every vector now goes.
  That must follow the first giving up, since packing that had read the row could otherwise commit it behind a new vector.
- An erasure deletes staged sources, so a Python merge that was still waiting for a worker got `bad_request`. The package now stages its rows again, and gives `conflict` after five times. Sparing the source would have left a copy of erased rows.
- A killed import left spares that no entry named, and neither vacuum nor erasure found them. Erasure now lists the spares.
- Removing empty folders made a Python append fail between its `mkdir` and its `open`. Vacuum could have done the same. The package now makes the folder again, as Java's writers do.
- An export into the table's own folder holds every bound. Delta may be writing there, so erasure refuses, and does not delete it.

**Tests** `ErasureTest` (a crash, a tag or a second erasure at its writes), `EraseTest` (every byte, on a directory and on S3), `EraseCommandTest`, `DropEarlierTest`, and the model test.

## What it removes

| Place | What happens |
| --- | --- |
| Live files | Each that holds such a row is rewritten. So is each that has a deletion vector, which may hide the row as it was before an update |
| Earlier versions' files and folders, and [spares](../docs/delta.md#import) of no live file | All are deleted |
| Bounds, keys, indexes and partition values | Every run is rewritten, and the earlier ones are deleted |
| Slots, their copies, checkpoints, merges' conditions and key sets | All from before the erasure are deleted |
| Paths that vacuum remembers | Only their hashes stay |
| Refusals that are kept for repeats | They lose their reasons. Idempotency keys and epochs stay |
| Files that Ledgerline's writers have stored and not committed | Those that hold such a row are deleted, and their commit gets `conflict` |
| Staged sources, half-written files, Iceberg's manifests | All from before the erasure are deleted |
| Coordinators' disks and memory | They drop the table's earlier runs and slots. Workers keep nothing between tasks |

## The steps

The command knows the condition, and the coordinators know what stems from which version. No step keeps any progress.

1. The command deletes the rows, by a merge that rewrites every file which holds one.
2. The sequencer logs that all versions before its newest, V, are given up. It then refuses a restore or a tag of those, and packing that marks rows which it read in them.
3. The command reads exactly V. If that has such a row, it goes back to step 1. Otherwise every later version is clean too, but for what is appended.
   If the table has vectors, it then packs every file that has one, and gives up the versions before that too. It repeats this if a restore came in between.
4. Once no merge or pin holds an earlier version, vacuum takes all removals up to V. The command tests the files that writers have noted and not committed. Those with such a row are claimed for good, and deleted.
5. Claims are **concealed**: hashes take the place of their paths. Refusals lose their reasons.
6. The horizon is raised to the slot after that. A job that begins later meets only clean entries, and an earlier one's objects cannot enter the log.
7. A full checkpoint drops the dead rows. Its root becomes the floor, after an empty commit, so cleanup takes all that is older.
8. Each coordinator drops its caches. A last listing finds that nothing from before the horizon is left, but for the root's own claims.
