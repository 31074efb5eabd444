# A lost record hid a takeover from the old sequencer

Fixed in part. Only format 5 has it.

**Found by** the author of [tenures](../tenures.md), by argument.

**How it showed** A write was held for less than 500 ms. Meanwhile a command took the table over, and the store lost the record that ended the term. The write was then confirmed, though the fence had left it out.

**Cause** The look after a write asked only for that record. Format 4 ends a term with two objects, so one loss does no harm there. The look for the next fence ran beside the write, and was repeated only after a long one, to save about 5 ms.

**Fix** Every write looks for the next fence after it is durable, and no longer beside it.

**What is left** The store may lose the record before the fence is written, which is two round trips after it confirmed the record. A slot that lands after the successor's listing, and is proven before the fence, is still confirmed and left out.
The old sequencer stops the table when it next probes, if it lives that long. A second object for each record would close this, for one more shared GET.

**Test** `HeldWritesTest.alsoIfTheWriteIsShort`. What is left has none.
