# A late write outlives an erasure

Open. No version lists what comes back, and no read gives it. But the store again holds a value that `erase` had reported as gone. No earlier release has erasure.

**Found by** [the checks of 0.5.0](../checks-of-0.5.0.md), with a proxy before MinIO that delivered each of the coordinators' writes once more after `erase` had exited with 0. The fault model allows that.

| Moment | Objects that held the value |
| --- | --- |
| After the erasure | none |
| After the late writes | two slots, their copies, a run, and two merges' plans |
| After `vacuum`, `checkpoint` and ten seconds | all but the copies |
| After all coordinators had restarted | none |

A write that is merely late should do the same. On S3 it must land before its signature is 15 minutes old. Late writes of data files were not tried.

**Cause** The erasure's last listing cannot see a write that is still on its way. `Cleaner` sweeps once more in its next round, which comes within ten minutes, but only once for each floor.
So what lands after that round stays until the floor next rises, a retention later at the earliest, or until another process sweeps.

**Remedy** Run `erase` again a quarter of an hour later. Its last step sweeps and lists anew.

| Option | |
| --- | --- |
| Sweep once more when no earlier write can land | The likely fix. It must outlast a restart, so the log has to say that it is due, as it does for a held tombstone |
| Have `erase` wait that long | Only then is its exit status true to the letter. Every erasure would take 15 minutes on S3 |

**Test** `ErasureTest.aSlotThatLandsOnceMoreAfterwardsIsGoneWithinADay` is expected to fail.
