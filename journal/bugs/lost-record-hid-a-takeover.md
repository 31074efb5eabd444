# A lost record hid a takeover from the old sequencer

Fixed. No release had it.

**Found by** the author of [tenures](../tenures.md), by argument.

**How it showed** A write was held for less than 500 ms. Meanwhile a command took the table over, and the store lost the record that ended the term. The write was then confirmed, though the fence had left it out.

**Cause** The look after a write asked only for that record. Format 4 ends a term with two objects, so one loss does no harm there. The look for the next fence ran beside the write, and was repeated only after a long one, to save about 5 ms.

**Fix** A tenure's records are [kept twice](../mirrored-records.md). A first fix looked for the next fence after every write. It left the two round trips between the record and the fence open.

**Test** `HeldWritesTest.andIfEitherRecordIsLostBeforeTheFence`, and for reads `TenuresTest.norIfAReaderHasServedTheSlotInFlightAndEitherOfItsRecordsIsLost`. The simulation loses records too.
