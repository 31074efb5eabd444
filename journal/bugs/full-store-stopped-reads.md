# On a full store, some tables could be neither read nor vacuumed

Fixed. Listed as tenures/02. Broke F6 and TN6.

**Found by** model testers, on real processes: one for a dead sequencer, and another for a rename.

**How it showed** A coordinator was killed amid writes to 100 tables, and the store filled. From its second start on, 37 tables answered `busy`, also to `alter` and `vacuum`.
Likewise a rename whose seal took the last room left the table unreadable under both names.

**Cause** Some reads must write first: the end of a term, the next fence, or the catalog record that a seal holds. The takeover's ballast paid for about 60 fences, and no read released any.

| Option | |
| --- | --- |
| Serve the last slot without a fence | A paused successor may be about to leave it out |
| End a whole tenure only while there is room for its fences | In a bucket each table needs its term ended anyway |
| One more ballast | A writer that retries takes all that the first read leaves of it |
| **A piece of 32 KiB for each open table** | Chosen. A read that finds the store full deletes one and tries again, up to eight times |

Each coordinator keeps as many as it has open tables times the number of members, from 16 to 1,024. It adds some within a second of opening more tables, but never from the room that `alter` or vacuum has made.

**Test** `FullStoreTest.everyTableOfAnEndedTenureIsRead` and `soIsATableWhoseRenameTookTheLastRoom`.

**Cost** 0.5 to 32 MiB in a store that can fill, and a listing a minute. A full MinIO takes seconds to refuse a conditional write, so there such a read took up to 6 s on overloaded cores. The first took 20 s while a record was still tried three times. Once the pieces are spent, such a table gets `busy` until there is room.
