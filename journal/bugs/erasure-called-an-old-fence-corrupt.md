# An erasure called an old fence corrupt

**Found by** a model tester, on a sound table from 0.1.0 whose coordinator had been restarted. Each `erase` deleted the rows and then ended with `corrupt`, naming a slot, before manifests and staged sources were cleared.

**Cause** In formats 1 and 2 a fence has an ordinary slot's name. The sweep keeps it by its content, but the erasure's last listing knew fences only by name.

**Fix** That listing reads each slot that is left, and passes over a fence. A damaged slot still fails the erasure, since it may hold values.

**Cost** Two more reads for each old fence.

**Test** `ErasureOfOldTablesTest` erases the stored table of every format. Those of formats 1 and 2 failed.
