# Commits backed up without recovering at 600M files

Open: not reproduced on one machine. Listed as J24 and J30. Breaks F1.

**Found by** the author, [on 50 machines](../merges-on-the-members.md#on-50-machines).

**How it showed** With 500 commits a second and three merges, commits waited up to 34 s, and the table changed hands again and again. Plans have also collapsed on starved machines.

**Cause** Not known. Two things that feed such a spiral were found at a small size: [repeated checks](repeated-checks-fed-an-overload.md) and [needless takeovers](cut-off-coordinator-took-the-table-back.md).
The guess that the cache lost the digests of runs was right, and [that is fixed](../findings-of-forwarded-commits.md).

**Tried** Up to 900 writers sent commits of 100 files for a minute to three coordinators of 256 MiB, on a MinIO in memory, and gave each up after 2 s. One coordinator was frozen for 3 s.
Thirty other writers waited up to 5.6 s, and under 0.1 s from three seconds after the flood. That run had those two fixes, and no merges or plans.

**Since then** Without a fault, [ten times the rates](../time-at-full-size.md#ten-times-the-rates) leave no backlog at 60M files. [Five causes of the backlog after a kill](../working-a-backlog-off.md) were removed, and at 40M files it was then gone after 5 s, in one run on a quiet host.
A run on a host that took much of the processor time never became calm. [At 600M files](../ten-times-the-user.md) a kill during the merges left no backlog in two runs, and one of 20 s in the third, which had the latest build. One that began with a slow store lasted the whole run.
[Four loops by which followers fed a slow store](../catching-up-from-peers.md) have since been cut.

**Test** None of the whole. `LaneTest`, the client's `OverloadTest` and `MissedCheckpointsTest` have one for each cause. `SlowLogTest` has sixteen coordinators on a slow store, and expects to fail where every request takes over 2 s.
