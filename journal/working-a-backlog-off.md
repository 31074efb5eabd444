# Working a backlog off

## The problem

At 500 commits and 200 plans a second with three merges, a kill of the sequencer left commits behind until the load ended. [The guess](time-at-full-size.md#ten-times-the-rates) was that a commit cost the sequencer too much.
That was a small part of it. In a profile of the two survivors, taken 7 to 37 s after a kill, **work on commits had about a tenth of the samples**:

| Share of the samples, % | Sequencer | Follower |
| --- | --- | --- |
| Commits: parsing, look-ups and the draft | 13 | 7 |
| Plans | 10 | 15 |
| Merges' results | 6 | 11 |
| Calls to the store, apart from proofs | 11 | 13 |
| The collector | 16 | 14 |
| The compilers | 5 | 5 |
| `/health`, other requests' dispatch, and refusals | 5 | 5 |

The rest was flat. Calm, the whole load takes 5 cores, so the eight that are left are enough.

## The limit

A kill stops commits for about 1.2 s, which leaves 600. Two coordinators have 3 cores to spare, and a commit takes 3 to 5 ms in all. So the backlog could be gone 1 s after the pause, if nothing else took those cores.

## The loop

1. Commits were the only work that slowed down when it was late. Their [window](overload.md#commits-in-a-cluster) shrank, and merges took what it gave up.
2. A commit that had waited a second was hedged. The loser's client closed its connection, and three of those made the lane count as overloaded.
3. It then refused after a second and served the newest first. Each refusal counted as a loss, so with 3,000 patient writers that never ended. The oldest commits waited 45 s.
4. A client whose hedge had won tested the loser with a real read, after each of its attempts.
5. The successor replayed and folded every checkpoint that its predecessor had folded without logging a root. None fitted. Commits wait once eight checkpoints have not been begun, and on two cores they once stood still for 6 s, and the lag for 15. That cause was found by reading, and the stall did not come back.

## What was built

| Change | Why this form |
| --- | --- |
| While commits or plans queue, each kind of a merge's tasks gets one place | With no place at all, a flood of commits would stop a merge for good. Iceberg's requests and splits share that lane, and go on |
| `Ledgerline-Backlog`, while writes are late and at least 16 have lately finished. The client then sends no hedge, probes once a second, and tests without a read | `Ledgerline-Overloaded` would do that too, but it also rations repeats, which a failover needs. A coordinator that finishes nothing does not say it, so a hedge still rescues its clients |
| Clients that leave within 3 s of a failover begin no overload | |
| A repeat says how long its caller has tried. An overload ends if half as many have come back after 2.5 s as were lost | A refusal cannot tell who would have waited. A stated time limit cannot either, since callers are cancelled by interrupts |
| Outside an overload, the window goes by the mean slot, up to a second | A saturated store took 400 to 900 ms for most slots, and 80 for the quickest. Counting the mean in an overload too would break `LaneTest`'s bound on the queue |
| A successor sees from the receipts that the due version is folded, and writes the newest root first | The roots that it passes over are made up on another thread |
| Other coordinators compact and index, from 16,384 rows on | See below |
| Three slots in the time of a write on a busy table, and 50 ms between them at most | It was four, and 30 |
| The heir of a large table drafts 6,000 commits and throws the drafts away | A private table on the local disk would also warm the log's code, but in a directory's branches, and would need its own budgets |
| A client closes spare connections after 3 s | Probes had left each writer up to six. One process of 3,000 writers twice ran out of its 20,000 files |

### Compaction elsewhere

At 1,450 commits a second of 40 columns, compaction and its indexes took 17% of the sequencer's samples, without their uploads and garbage. [Earlier](the-serial-step-comes-first.md#what-lost) it was rejected at 7%, for a lighter load.

| Option | Verdict |
| --- | --- |
| Followers take leases, as workers do | No. A job and its result go through the store, which takes longer than most jobs |
| A follower chooses the jobs too | No. Two could choose the same inputs, and adoption needs the sequencer's state anyway |
| **The sequencer sends the inputs' names to one member, and waits for the output's** | Built, as `Errand`. After any failure it does the job itself. The member is drawn by the first input's id |

Smaller jobs stay, since every coordinator indexes such a run for itself. So do checkpoints' folds, on which commits wait.

## Results

One run each, on a virtual machine of 32 cores, with the distant store. Every answer was right. **The host differed, and the changes were not timed one by one.**

```sh
./ledgerline bench job --profile distant --files 40M --columns 12 --spill-cap 6500MiB --merge-files 2M --warm-up 55s --duration 60s \
    --commit-rate 500 --plan-rate 200 --writers 3000 --merges 3 --fault kill:sequencer@81-114
```

| Build | The host took | Commits a second after the kill | Backlog gone after | Refusals | Merges |
| --- | --- | --- | --- | --- | --- |
| `8a353122` | | the generator ran out of files | | | |
| Errands, the checkpoint, the header and the slots, as in `10cdd0b0`; a longer warm-up | 7 to 9% | 130 to 405 | not in the 37 s left | 35,975 | 77 to 79 s |
| The same, with a profiler and the collector's settings below | 6 to 7% | 120 to 467 | not in the 37 s left | 44,204 | 71 to 77 s |
| All but the last two changes, and quicker folds of merges' results (`1682b7eb` with `61dbbd1f`) | 1% | 534, then 737 | **5 s** | 1 | 23 to 45 s |

In the last, commits paused for 1.2 s and the slowest took 2.2. From 5 s after the kill, the p99 of any two seconds was 53 to 117 ms for plans and 172 to 360 for commits. Before the merges it was 69 to 76, and 179.

With the same build:

| Load | Before | After |
| --- | --- | --- |
| A freeze of 3 s during three merges, on 80M hashed files and coordinators of two cores: time over 3 s behind, where 10 s are allowed | 111 s, on other hardware | 4 s |
| `bench commits`, 3M hashed files of 40 columns, 900 writers | 1,448 and 1,582 a second, under a profiler, while the host took 4 to 16% | 2,193, while it took 1 to 2% |
| Three times the capacity of 1,524 commits a second, on coordinators of two cores: in time | 35 to 83%, on other hardware | 91%, and all again 1 s after its end |

That capacity is what 400 writers made, with cores to spare, so it flatters the share. In the overload's third and fourth second only 66 and 303 were in time.

The heir's rehearsal and the closing of connections came later, and **have not been timed**. One run with the rehearsal and a freeze met a host that took 18% of all cores, idle ones included.
Its coordinators were paused for 8 to 20% of the time from early in the load on, and the generator ran out of files. So a cluster with no processor time to spare probably still stays behind.

**Plans under overload have no valid new figure.** One run on the shared machine answered 229 a second in time, of a capacity of 1,612. But the generator's cores were full, and it sent requests 1.3 s late on average, of the 2 s allowed.

## What lost

**A larger young generation** (`G1NewSizePercent=18`, and marking from 64% in place of 55). Mixed collections come in rows, with an eden of 25 MB, and I hoped to space them out. The heap ran full instead, for a collection of 271 ms.

**Reading from the store during a takeover**, in place of waiting for the heir. That takes about eight round trips against twelve, so it might save a plan 0.3 s. It was not kept: a freeze at the usual rates already cost a plan only 0.86 s, in one run on a quiet host.

**Timing on a shared machine.** Slots took 400 to 900 ms there, which looked like a starved sequencer. MinIO's own median was 40 to 80 ms.

## What stands in the way of 3,000 commits a second

At 2,193, the sequencer's cores were 81% busy and the followers' 55 to 65%. That is 1.5 ms for each commit there, and 2.2 at the receiver, where 12 cores allow 4 in all.

- The collector takes 0.8 of the sequencer's cores. It allocates about 500 KB for each commit, and promotes about 55, of which the commit itself is 12.
- In the earlier profile, no other part had over a ninth: folds and roots 11%, the log's requests 10%, preparing 8%, the draft 8%.
- Three tenths of the draft are searches of runs that folds have made since the commit was prepared. A table of the paths of recent commits would spare those, and was not built.
- At the receiver, parsing and encoding 40 columns take 22%, and look-ups 20%.
