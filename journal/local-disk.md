# A local disk that stays warm

## The problem

On S3 a small plan is quick only if its paths and indexes are on the local disk: a plan for one identifier at 60M files returns 600 files from as many pages.
In 66d9283 the paths were ordinary chunks of the range cache, and that had four weaknesses, which all grow with the table.

| weakness | consequence |
| --- | --- |
| The cache started empty | every restart and upgrade fetched all paths again |
| Paths, indexes and chunks of statistics shared one order of eviction | a merge or an index build could push out what every plan needs. So paths were fetched ahead only while they filled less than half of the cap |
| Only the coordinator that adopted a compaction's output indexed it | plans on the others met a large run that they had neither fetched nor indexed |
| A plan read its pages in turn | once the paths outgrow the page cache, that is one wait for the disk for each file |

At 60M files, eight coordinators that restarted together needed 46 to 67 s for the paths, and their disks held 16 to 20 GB ([scale](scale.md)). The aim was ten times that table.

## What is kept

**Each part's paths, filters and footer are copied, to the byte, into a file that outlives the process** (8835825). Runs have random names and never change, so a copy cannot be stale.
It ends with a table of its spans and a checksum over that table and the object's location, and gets its name only when it is whole. Nothing is synced:
the run's own checksums cover all that is read, and a copy that fails one is deleted and fetched again.

| other way | why not |
| --- | --- |
| Keep the range cache across restarts | its files hold chunks of 256 KiB in order of arrival, with statistics among them, and their map lives on the heap |
| Copy whole runs | at 40 columns a stored row has about 290 bytes, of which plans always need 46 |

**The files of live runs are held, and everything else is spare.** Spare files go first, but keep a thirty-second of the cap, since merges and index builds read through them.
Held files can still be evicted, so spills come first and a cap that is too small costs speed and nothing else. Paths and indexes have folders of their own, so that they can lie on other
disks than the spills. The price of that move is that every coordinator builds its indexes once more.

## New runs

**A compaction's output is shown before it is adopted** (b181c5f, `Previews`). Followers work out for themselves when a compaction is due, so an idle table costs no calls. They then ask the sequencer
ten times a second, fetch and index what it names, and say so. The sequencer waits for them for half a second plus 5 s for each million rows, and not at all for one that has stopped asking.
Only speed depends on it: a run that arrives unseen is fetched and indexed as soon as it is live. Indexing only then would be simpler, but the inputs are gone by that time, and plans wait.
Outputs under 16,384 rows are not shown, since a plan reads one in about the time of a request.

The price is that a slow follower delays compaction. A merge leaves hundreds of runs, so up to eight large compactions now go to workers at once (2374f65).
A merge's results of up to 4 MiB come in one request each and are indexed from memory, so that their statistics never reach the disk.

## When the paths outgrow the page cache

At 46 bytes a stored row, 600M files and their dead rows take some 37 GB.

- **A small plan reads its pages side by side**, 24 at a time, and then again in order from the page cache (b211b79). That is wasted where the pages are in memory, so it starts only once more than one read in 32
  takes over 40 µs. The average spans 32,768 reads, because each plan's quick second pass made a shorter one forget (54d84a2).
- **Entries that plans keep asking for stay on the heap** (275a831, `RecentEntries`): 16 for each part, and one miss in eight is admitted. Files without a statistic are in every plan on that column,
  and at 600M they are 6,000 scattered rows. For the same reason an index keeps the one branch and leaf that hold them.

## Measurements

No figures were kept for the single changes, so **what previews, recent entries and parallel reads each gain is not known**. The other ways above were not built.
[The run on 1,000 machines](thousand-machines.md) had all together. The figures below are of be2e8a4, and cover restarts and the cap.

`synth --files 10M --columns 12` gave 13.5M stored rows in 1.7 GB. MinIO 2025-01-20 ran on loopback on four cores of an AMD EPYC, and one coordinator of 1 GiB on four others, with no commits.
As soon as `/health` answered, it got a plan for one `shipment_id`, and once it was warm 100 more, of about 105 files each. Everything fitted in the page cache, and a request to this store costs
far less than one to Amazon's, so the bytes say more than the times.

| local directory at the start, three runs each | until warm | GETs | fetched |
| --- | --- | --- | --- |
| empty | 1.6 to 1.8 s | 1,389 to 1,399 | 936 to 950 MB |
| indexes but no paths, which is what 66d9283 kept | 0.9 s | 793 to 800 | 752 to 764 MB |
| kept whole | 0.7 to 0.8 s | 298 to 364 | 215 to 270 MB |

The paths took 626 MB, or 46 bytes a stored row, and the one index 124 MB. What a whole directory still fetches is the start-up check, which verifies the smallest runs in the store itself
for half a second or 256 MiB. The first plan waits for that, whatever the table's size.

| `--spill-cap`, from empty | held | cold rows | GETs for the 100 plans |
| --- | --- | --- | --- |
| 4 GiB, three runs | 751 MB | 0 | 6 |
| 830 MB, a tenth above what is held; two runs | 751 MB | 0 | 171 and 11 |
| 525 MB; two runs | 503 and 505 MB | 3.0M | 338 and 404 |

All counts include the coordinator's background requests. Why one run at 830 MB asked for more was not looked into.

## Indexes of retired runs

The fault check on two million files had plans wait for seconds with no fault in sight. All three local disks ended at 449 to 454 of 512 MiB, which is the seven eighths
that indexes in use may take. One held four generations of indexes, left by full checkpoints, and the newest generation lacked seven of its twelve large ones.
The rule from [the cold start](cold-start.md#a-disk-that-is-too-small) counted any index that a plan had used in the last five minutes, and knew nothing of held and spare files.

| way | why not, or why |
| --- | --- |
| Delete a run's indexes when it retires | plans at older versions need them for as long as retention lasts |
| Count a retired run's index for seconds, not minutes | one auditor a second keeps it in use for a week |
| Count only held files | where nothing is held, as for older versions, indexes would evict each other in turn again |
| An index of a held run may always displace spare files | chosen. A run that is about to join is held while it is indexed |

Only the last was built. `synth --files 10M --columns 12` lay in a directory in memory, with one coordinator on four cores of a busy machine and `--spill-cap 400MiB`, room for
one generation and a half. It got 120 plans in turn, on `shipment_id` and `tracking_no`, before `checkpoint --full` and twice after it. All gave the same files each time.

| mean and longest wait, three runs each, alternately | before | just after | 5 s after those |
| --- | --- | --- | --- |
| 28ebbf2 | 8 to 9 ms; 15 | 121 to 123 ms; 286 | 111 to 121 ms; 277 |
| 930bc81 | 6 to 9 ms; 17 | 6 to 7 ms; 21 | 7 ms; 13 |

The same history showed a second waste. The check asks the next coordinator after four seconds of silence, and each repeat of a full checkpoint rewrote the table once more.
Those that wait now share the next pass (`SharedJob`). They cannot share the one under way, which began before they asked.

## The folders

| Folder of `--local-dir` | Holds | After a restart |
| --- | --- | --- |
| `ledgerline-files/` | spills, and blocks of S3's objects | emptied |
| `ledgerline-paths/` | copies of paths (46 bytes a file with UUIDs for names) and of indexes (30 for each column) | kept |
| `ledgerline-indexes/` | indexes of small runs | kept |

Each may be a link or a mount. When room runs out, spare copies go first, and then the member's share.
