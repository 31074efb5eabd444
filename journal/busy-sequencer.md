# A sequencer at 500 commits a second, with merges

## The problem

On 998 machines, three merges of 2M files made commits wait two minutes, and took three themselves ([scale](scale.md)). The sequencer's machine was 90% busy,
and the guess was that it only needed fewer plans. The collapse came back on eight machines: four coordinators of four cores, one MinIO node, 30M files with 40 columns,
500 commits a second. The writers had not finished a minute after the load's end, in both of two runs of 66d9283.

A profile showed no hot spot: the process used two of the four cores, the network's tunnel most of the rest, and no method had a fifth of the samples. The causes were all of one
kind, **work that must catch up with a log that does not wait**. Each showed only once the one before was gone.

| what fell behind | how it showed | why |
| --- | --- | --- |
| checkpoints | their lag stayed at 400 to 590 commits, where the tail's limit makes commits wait | five are due each second, and each waited for the store about five times in turn |
| a merge's look-ups | merges took minutes | each new run of more than 1,024 rows cost another pass over 4M paths, and runs came faster than passes |
| a merge's conflict check | commits of 16, 41 and 129 s for three merges | each looked up all 4M paths of the one that had landed before it |
| commits themselves | waits of 2 to 5 s that drained slowly, with the sequencer's cores not full | 113 could wait at the sequencer, each for two PUTs of 57 ms or more |
| the collector | a full collection just after a merge | inferred, not measured alone: each commit that touched a run copied its recently dead rows, then 2M |

## Look-ups

A look-up asks each run once and remembers the answer, since runs never change. So an answer is also good in another process.

**The coordinator that receives a commit looks it up**, and sends its findings along: the runs that it asked, and the rows that it found. For a merge it also checks that the results share no path.
That takes the seconds of a merge's pass off the sequencer, and they are not lost with it. It also keeps every coordinator's filters and compiled code warm for the day that it takes over.
For small commits at 30M files the gain is modest: they were 13% of the sequencer's samples.

- A follower asks only runs that it has fetched. Otherwise a coordinator with an empty disk would delay commits that the sequencer could have answered at once.
- Findings name runs by their whole ids, up to 24 KB just after three merges. Sending the follower's slot would be shorter, but the sequencer would have to keep its recent states.
  Eight bytes of each id would do by chance, but clients choose the ids of the runs that they write.
- The first version broke rolling upgrades, since an older sequencer refuses a message with a field that it does not know. The check from outside found that. A follower now repeats without findings.

**A large commit asks fewer runs.** Four rules, each of which holds for any layout of paths:

| rule | saves |
| --- | --- |
| A path is live in one run at most, so once all are found, no other run is asked | everything after the first pass, for removes |
| A compaction's output has no path that its inputs lacked | the passes for adds, which are found nowhere |
| A run outside the commit's range of paths is skipped | other merges' results and new commits, if paths start with a date |
| Small new runs are looked up in the commit, and not the commit in them | the rest |

Two other ways were weighed and not built. A filter over the merge's paths makes every new run cheap, but is 7 MB that would have to travel with the findings.
Holding compactions back while a merge commits is simpler than remembering their inputs, but the runs that pile up meanwhile slow every plan.

**The conflict check asks the dead rows first.** Dead rows never come back. If a planned run is still in the table and none of its planned rows is dead, no commit has touched them, and nothing is looked up.
The commits' own `killed` positions would say the same, but not after a repair has brought an older layout back.

## Checkpoints

Up to four that are due are written together: the folds side by side, one slot to adopt them, the roots side by side, and one slot to report them. Each still gets its own root.
The time for a batch is about that for one, so the store's latency no longer limits the commits to a few hundred a second. Overlapping one's fold with the root before it was the first idea.
On paper that gains 1.7 times at most, so it was not built.

The price: a crash between the adoption and the roots now skips up to four checkpoints instead of one. Reads of those versions replay further.

## What it gave

One run each, all with three merges of 2M files under 500 commits a second. Other changes landed between the rows: followers began to ask the sequencer for slots, and clients to spare it.

| code | table and store | merges' commits | commits' worst 10 s: p50, p99 | sequencer's cores |
| --- | --- | --- | --- | --- |
| 66d9283 | 30M, one node | not finished | not finished | 53 to 69% before the merges, 70 to 95% during |
| look-ups on followers, checkpoints together | the same | not collected | not collected; checkpoints lagged 232 at most | 27 to 40%, and 36 to 70% |
| the same, and the sequencer killed in the last merge | 600M, four nodes | 16, 41, 129 s | 2.7, 5.9 s | 21 to 45%, and 39 to 83% |
| fewer runs asked, dead rows first, 283 waiting commits | the same | 11, 15, 34 s | 1.4, 4.2 s | 23 to 36%, and 29 to 81% |

Each waiting commit holds a thread, and a thread costs 0.24 MiB outside the heap. With 283 of them a coordinator peaked at 1,001 MiB, too close to its limit.
So there are now about 180, and on S3 the heap is 24 MiB smaller. [The run on 1,000 machines](thousand-machines.md) was made with that, and with shared dead rows.
