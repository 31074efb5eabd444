# A busy table's commits waited for memory that three idle ones had

Fixed. Part of J38. Breaks F1.

**Found by** the author, in the fault check's log of slow requests.

**How it showed** At 256 MiB, the slowest commits waited 0.5 to 0.9 s for a checkpoint, also right after a takeover.

**Cause** Up to four tables shared the memory for their logs' tails evenly. The backlog of a failover filled the busy one's quarter.

**Fix** From five commits a second on, half of that memory goes by the tables' commits, as it does among many tables.

**Test** `ManyTablesTest.idleTablesLeaveABusyOneRoomForItsTail`.

**Cost** Beside a busy table, a quiet one folds its tail at half the size.
