# 600M files on 1,000 machines

The [first large run](scale.md) had 60M files, and merges brought its commits down. This is the run after the changes that followed: [a busy sequencer](busy-sequencer.md), [following](following.md),
[crowds](crowds.md) and [the local disk](local-disk.md). It found [two more causes](sharing-the-store.md).

## The machines

| machines | cores each | what |
| --- | --- | --- |
| 4 | 8 | MinIO 2025-01-20, without parity |
| 16 | 8 | a coordinator of 1 GiB each, pinned to four cores; the tunnels could use the others |
| 10 | 4 | analysts |
| 6 | 4 | shard 0 and the clock; three `ledgerline worker`s for compactions; two idle |
| 661 | 1 | writers, four or five each |
| 300 | 1 | merge workers |
| 3 | 4 | idle: coordinators of another table, whose `synth` had failed |

```sh
ledgerline synth shipments --files 600M --columns 3 --dead-rows 0      # 44 GB, 331 s
ledgerline bench drive --shard $I --shards 972 --analyst-shards 10 --worker-shards 300 --clock $C --start-at $T --history h$I.jsonl --after $LAST \
    --writers 3000 --commit-rate 500 --plan-rate 200 --day-rate 0 --hour-rate 0 --merges 3 --merge-files 2M --warm-up 30s --duration 240s
ledgerline bench report --fault-at 70,118 --window 30-68,70-110,110-150,150-270 ALL_HISTORIES
```

What made it easier than production:

- **Three columns, and no dead rows at the start.** The store's machines had 100 GB of disk, and 40 columns take 240. By this run, 13M files had been merged and 2.5M removed.
- **A coordinator's indexes lay in a file system in memory**, and so did a thirteenth of the room for paths. The machines had 30 GB of disk for 42 GB of local files.
- **No large plans.** The last hour would be 1.3M files a second.
- **Warm disks.** One coordinator filled its own in 5 minutes, and its folders were copied to the other fifteen in 8.
- Each machine asked every coordinator for `/health` every 20 s, because these tunnels delay the first packet on an idle path.

## The run

Commit d8d3787. The sequencer got SIGKILL at second 70. The merges opened at 110, thirty workers got SIGKILL at 113, and the new sequencer at 118. Each killed coordinator was started again after 15 s.

| class: p50, p99, maximum in ms | seconds 30 to 68 | 70 to 110 | 110 to 150 | 150 to 270 |
| --- | --- | --- | --- | --- |
| needle | 107, 554, 850 | 130, 910, 1,359 | 337, 1,764, 5,956 | 506, 4,612, 11,215 |
| range or prefix | 124, 631, 1,052 | 143, 916, 1,305 | 359, 2,314, 5,095 | 544, 4,350, 11,117 |
| minutes | 132, 602, 925 | 154, 948, 1,389 | 372, 2,286, 5,304 | 564, 4,686, 13,099 |
| day and column | 76, 411, 696 | 89, 600, 1,009 | 255, 1,737, 3,301 | 405, 2,181, 7,889 |
| older version | 533, 1,376, 1,376 | 952, 1,967, 1,967 | 1,605, 5,890, 5,890 | 2,055, 6,115, 6,808 |
| commit | 49, 431, 876 | 54, 876, 1,866 | 329, 3,904, 6,775 | 8,651, 23,036, 49,938 |
| a PUT to the store | 20, 116, 116 | 21, 103, 103 | 36, 273, 273 | 56, 326, 337 |

- **All 190,253 answers were right**, and no request gave up. Versions had no gaps or repeats, and no answer was older than one that any machine had 34 ms earlier. The histories were not edited.
  The killed workers left none, so their tasks' plans were not summed; the final check planned all that the merges rewrote.
- **Every target for latency was missed**, also before the faults. So "within 3 s the targets are met again" cannot be shown.
- **Outage.** Successors logged their takeovers 0.65 and 0.87 s after the kills, and acknowledgements paused for 0.65 and 1.38 s. There was no other takeover.
  After the first kill, the median commit was back within 5 s. After the second, with the merges' tasks running, that took 18 s.
- **Merges.** All three committed, after 98 to 112 s. The surviving workers were done at second 127, and the commits took 12 to 20 s. A minute in between was the benchmark's fault:
  it counted its 15 s of patience for lost tasks in polls, and each poll took four times as long as planned. It now goes by the clock.
- **Peak RSS** was 941 MiB on a sequencer, and up to 916 on those that only followed.
- **The limit was the store, and what the coordinators asked of it.** They read 120 MB a second before the faults and 265 after the merges opened. The coordinators' processes used 1.2 to 2.6 of their four cores,
  and the sequencer 1.0 to 1.9. Whether MinIO or its tunnels gave way first is not known: its machines used half of their cores at most, and its four machines also send each other what they serve.
- **From second 153 to 179, commits ran at about 180 a second**, while the store's PUTs were no slower than before. The sequencer received 50 MB a second and was mostly idle. The backlog then drained at
  up to 850 a second, but the merges' commits and compactions came, and it lasted to the end. [The cause](sharing-the-store.md#bitmaps-of-dead-rows) was found afterwards. The thousand machines could not be had again.

![Waits in each second of the two runs with 600M files](scale.png)

## Before and after it

All on the same table, one run after another, with 3,000 writers, 500 commits and 200 small plans a second. Waits are p50 and p99 in ms, of the worst class of plan. Every answer was right.

| machines | commit | what | small plans | commits |
| --- | --- | --- | --- | --- |
| 36 | 2892568 | 120 s while fifteen coordinators built a third index; the last 10 s, all classes together | 577, 1,952 | 17,444, 27,670 |
| 36 | 2b5ac46 | 60 s without merges | 79, 468 | 30, 208 |
| 36 | 2b5ac46 | the sequencer killed, then three merges, which took 26 to 32 s | 116, 1,740 | 48, 4,375 |
| 36 | d8d3787 | cold JVMs; three merges, which took 33 to 38 s, with the sequencer killed as they began to commit | 132, 2,171 | 57, 2,697 |
| 1,000 | d8d3787 | a rehearsal of 45 s with three small merges. 27 shards started too late and did nothing | 146, 939 | 51, 384 |
| 1,000 | d8d3787 | the run above | 346, 3,822 | 1,573, 21,873 |
| 66 | 9ed23d5 | two merges of 3M files on 30 workers, three of them killed, and the sequencer killed during the tasks | 171, 968 | 72, 6,246 |

In the last run the kill came while the merges' results filled the store, whose PUTs then took 200 ms. Commits paused for 3.25 s, and the backlog lasted 33 s. From second 160 on, with the merges' commits and compactions,
commits had a p50 of 75 ms and a p99 of 393. The merges took 79 and 81 s, again with the benchmark's long wait.

The waits without merges grew from run to run, and that was passed over before the large run. It should have been the warning: the bitmaps grew with each merge, and followers received 4 MB a second at first and 7 to 16 by then.
The fix brought that back to 5, but not the waits, so it is not all of the cause.

An earlier cluster, with older code, had ten coordinators. They took 15 minutes to fill their disks together, and three merges saturated them, with plans of up to 15 s. Hence sixteen.

## Plans a second

Commit 2b5ac46, no commits, 16 analysts for each coordinator, for 20 s after 10. The order was 8, 4, 2, 1 on processes that were new for the first. Every answer was right.

| coordinators | plans a second | against one | worst p99 |
| --- | --- | --- | --- |
| 1 | 101 | | 405 ms |
| 2 | 179 | 1.8 | 404 ms |
| 4 | 324 | 3.2 | 476 ms |
| 8 | 583 | 5.8 | 516 ms |

The one machine that was in all four runs used 3.9 of its four cores in each, and sent 102, 96, 91 and 82 MB a second. So later runs had better compiled code, and that machine was among the faster.
A plan has about 6,000 files and costs 39 ms of CPU. Under the load, a fifth of a follower's samples were in `pread`, and no other method had 3%.

## The main job with 300 workers

Commit 3e25de2, on 313 machines: the same store, three coordinators, 300 writers on two machines, analysts on four, and each of the merge's tasks on a machine of its own. 60M files, 21M dead rows, 40 columns.

| p50, p99 in ms | seconds 60 to 160 | 160 to 260, with the merge | 260 to 360 | all |
| --- | --- | --- | --- | --- |
| small plans, worst class | 41, 89 | 38, 305 | 41, 108 | 41, **248** |
| older version | 109, 183 | 124, 589 | 134, 1,001 | 121, **741** |
| commit | 35, 62 | 37, 265 | 34, 65 | 35, **206** |

- All 36,927 answers were right, with no refusal and no takeover. Peak RSS was 841 to 846 MiB.
- With a GET of 12 ms and a PUT of 20, the targets are 125 and 90 ms. They held except in the 100 s after the merge opened.
- The merge took **17.2 s** (target 10): 0.2 to plan, 12 for the tasks and 4.8 to commit. With a287327, on a store of one machine, it took 12.0 s, and commits had a p50 of 15 ms. The store differs as well as the code.
- The last hour's first file had a p99 of **166 ms** (target 100), and large plans came at **1.2M files a second** (target 3M), about what one of these machines can send.
