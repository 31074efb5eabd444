# The checks beside writes queued up

Fixed.

**How it showed** On the distant store, the commits' p99 tripled while a merge's tasks ran: 557 to 797 ms.

**Cause** A check was shared only by slots that followed the same confirmed slot, and on a busy table nearly each follows another. Yet a read for one counted as under way for all, so the next was spaced like a hedge.
Once any call had queued, that was 75 ms. So 13 slots a second were checked while 50 came.

**Fix** The checks ask about the newest confirmed slot, so one read serves every slot in flight. The p99 was then 237 to 301 ms, in single runs.

**Why it is safe** The read still begins after the write was sent, and its slot is no older than the write's own base. Had the write been drafted a moment later, it would have asked just that.
If a check fails, the write looks again for itself, at its own base.

**Test** `ChecksUnderLoadTest.slotsInFlightShareTheirChecksWhenConnectionsAreScarce`.
