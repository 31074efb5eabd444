# Two cut-off coordinators took a busy table from the other three, and kept it

Fixed. Listed as storm/01. Broke F1.

**Found by** a model tester, on real processes.

**How it showed** Five coordinators were split two and three. The three took the table in 1.2 s, lost it again, and refused every commit until the partition healed.

**Cause** A process spared a healthy tenure only if it missed all others. With one companion it ended the successor's tenure, and its waiting write won the table. The three had never heard that term, so no rule let them end it.

**Fix** [Failover by majority](../failover-by-majority.md).

**Test** `PartitionsTest.theLargerSideIsServedWhileOthersKeepTheSmallerBusy`, for three, five and seven members and five kinds of cut. The tester's script passes on a directory, and [has yet to on MinIO](../failover-by-majority.md#what-was-checked).

**Cost** See the design.
