# How many runs a merge leaves

## The problem

At ten times the rates, three merges of 2M files landed as 900 runs of adds and 900 of removal records (40M files, 12 columns, distant store, three coordinators on four quiet cores each, one run).
Small plans' median went from 48 ms to 1.5 s, and commits' p99 from 0.2 s to 4. The profile of the two followers in those seconds had two items.

| Share of the requests' processor time | | For each run |
| --- | --- | --- |
| Plans | 47% | about 13 µs, of which half is one read of an index's leaf |
| Commits' look-ups | 39% | about 7 µs, to open it and try its filter |

At the usual rates the same shows as 4 ms more for each plan and each commit, for about 30 s. Compaction takes 64 runs at a time, on the sequencer alone.

## Options

| Option | |
| --- | --- |
| **Pass a run by its range of paths** | Built. A run of one part was opened and its filter tried, wherever its paths lay. Its reference now remembers the range. A task's removes always lie in a narrow one, and its adds do in a dated table. It does nothing for plans |
| Make the results parts of one run | Not built. Parts must follow each other by path, and tasks' adds do not |
| One index over many runs | Not built. Plans prune run by run, so it needs a new kind of section |
| A cheaper search of a small index | Not built. Its cost is spread over a dozen steps, and halving it would still leave 6 ms a plan |
| Always fold before the commit | Not built. By an earlier profile, merging and indexing take 7 µs a file, or 14 core-seconds, and 700 MB go to the store and back. That is more than all the rest of a merge, and its last group cannot begin before the last result |
| Fold, and never wait | Not built. In a quick merge every group gets its last result near the end, so no fold would be ready |
| The commit's receiver folds | Not built. Three commits may reach one coordinator, which has one core to spare |
| **Every coordinator folds, and the commit waits if the table is crowded** | Built |

## The design

The tasks are cut into fixed groups of up to 64. Whoever first creates a group's claim merges its small runs, reads them back, stores their indexes, and then writes the fold.
This is the compaction that would have followed, so it adds no work.

- **When.** If the open merges' tasks and the live small runs are more than 448 together, or if a merge has been open for 30 s. A lone merge of 300 quick tasks lands as before, since it should take 6 s.
  A merge whose workers write real files takes longer, and its groups are folded as they become whole.
- **Nothing rests on a fold.** It names its inputs, and counts only if they are the commit's. One that is damaged, lost or late is passed over. Results that repeat a path leave an empty fold, and the commit refuses them.
- **The order of a commit's adds** is that of its entry. No fold replaces a run afterwards.
- **No new format.** Release 0.4.0 never looks for these objects, and lands the results as they are. Cleanup goes by the merge's slot, which the folded runs carry.
- **The commit folds what is left:** a group whose claimant is no longer a member, or that nobody has claimed for 2 s. If no claim or fold comes for 10 s, it lands the rest as they are.

## What it gave

One run of `1d6369c4`, in the same setting as above. The load generator stalled during the tasks, so all groups became ready together, and the merges' whole times say nothing.

| | Before | With folds |
| --- | --- | --- |
| Live runs after the landing | 1,129 | under 300, as when calm |
| Small plans then | a median of 1.5 s | a p99 of 80 to 184 ms |
| The merges' commits | 12 to 26 s, before their other waits were removed | 20 to 26 s |

A fold took about 5 s, and its coordinator's cores were a quarter idle: it fetched, merged, read back and indexed in turn, for the adds and then for the removes.

## Less work, and no stalls

[The figures](bulk-threads.md#what-it-gave) are of these changes together with others.

| Change | Why |
| --- | --- |
| A result that will be folded says so, and nobody indexes or fetches it | By the profile, that was a third of a folded merge's work. The flag is stored, since the crowd may be gone by the commit |
| A coordinator claims one group at each look, and folds up to three. Among four or more, the sequencer claims none | Groups become whole together, and the first to look would take several while others idle. This has not run on more than three |
| The merge of runs reads and writes a spill | Only one at a time has the memory. It held that turn through the store's writes, for 0.6 to 1.5 s |
| Its inputs are copied to that spill | Folds took up to 28 s, ending about 10 s apart. The disks were full, and probably dropped the fetched inputs before their turn, so that they came again block by block. Now they take 3 to 7 s |
| The members' fetching and folding share one listing | Each listed every open merge's results, together eleven times a second |

The third merger of the [fault check](../verification/check/README.md) has its results folded. One run of 70 s made five folds among a dozen faults, and kept every promise about answers.
