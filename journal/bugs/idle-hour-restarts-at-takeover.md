# A merge's idle hour started again at each takeover

Fixed. Listed as leads-store/10. Breaks M5.

**Found by** the independent test of the review's leads.

**How it showed** With a restart every 40 minutes, a forgotten merge was still open after two hours, and held cleanup and vacuum
back.

**Cause** The idle time lived in the sequencer's memory.

**Fix** The sequencer notes an idle merge's minutes in empty objects beside its plan, and the next counts on from the newest. A
new result outdates a note, and a renewed lease is noted before it is confirmed. Time without a sequencer is not counted, so no
merge ends early.

**Test** `MergeWaitsTest`, the three tests of expiry.

**Cost** One empty object a minute for an idle merge, which cleanup deletes with its plan. Earlier releases pass over them. Terms
of under a minute add nothing.

**Tried and failed** Dating the last activity by the clocks of retention made expiry depend on the store's clock too, so the
script, which moves only the coordinator's, still showed the bug.
