# Who looks a merge's paths up

## The problem

[At 600M files](shared-cache.md#on-50-machines), three merges of 2M files took over two minutes, and the commits' p99 went from 263 ms to 6.5 s. The sequencer looked up all 12M paths, and a successor began again.

## The question for a cluster

One machine holds a fiftieth of that table. There a merge's removes lie close together, and a few coordinators keep all of it, so nothing is borrowed. Its one MinIO is also starved by three merges.

**With the look-ups on the members, do commits and plans at 600M files keep their targets during three merges, and through the sequencer's death? If not, what do they wait for now?**
And with every answer checked, do plans a second grow 3.5 times from 4 to 16 members? The smallest cluster that answers this is the earlier one: the table needs sixteen disks.
