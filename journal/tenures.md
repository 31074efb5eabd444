# The way to tenures

A plan. Only the first two steps are built.

## The problem

Each table has its own marker, end record and failover. So the main job makes 1,400 requests a second to the store for 100 of its users', a takeover costs four writes and twelve rounds for each table, and 229 tables took 22 s.
A **tenure** is one coordinator's right to all its terms. One record ends it, and one look proves it for all tables. Terms keep their ordinals, fences, slot names and digests.

## The order

| | Step | Why here |
| --- | --- | --- |
| 1 | One proof | The later steps then change one list of questions, not four |
| 2 | [The slot and its copy side by side](slot-copies.md) | It gains a round trip by itself, and frees the commit from milestones, which tenures would otherwise have to carry |
| 3 | Tenures in the model: `verification/protocol/liveness.pml`, with two tables, a handover and a drop | Its first searches for step 2 found two faults in code that had looked right |
| 4 | Tenures for new stores, as format 5. A takeover ends the tenure, then lists and fences each table side by side | Markers and `ended/` go for these stores |
| 5 | A handover in which the sequencer writes its heir's fence | It needs tenures, and nothing needs it |
| 6 | The operator's switch. Markers, end records and `SecondRecord.MILESTONE` move into one frozen module | An old store should be converted once, to the final protocol |
| 7 | Witnesses, off by default | They change no format |

## How a store records its protocol

| Where | Now | With tenures |
| --- | --- | --- |
| The store | `_catalog/_slot-copies`, created before its first record or mark, and only if it has neither. New logs follow it | An object of format 5, from the same moment or from the switch |
| A log | the feature `slot-copies`, for readers, in the slot that creates the table. The sequencer goes by this alone | A catalog record of format 5, and then a fence that names its tenure |

Safety rests on the log's own mark, never on the store's. So the store's may be lost or come late, and tables of both kinds may share a store.

A feature is enough for copies. Release 0.4.0 meets it in every root and replay, before it could end a term. If the whole folder is lost it may replace the table, which ends all markers, as it should.
It can still create a table of its own in a new store. That table has milestones, which the new release goes on with.

A feature is not enough for tenures: the same replacement would end no tenure. So those need the catalog's record, which 0.4.0 refuses by its format.

## The failure detector

There is one detector for each peer process, and one state machine for each table. Neither is needed for safety, so a wrong verdict costs only a takeover.

| | Now | With tenures |
| --- | --- | --- |
| The detector says that a process has failed | each table that it led is taken over by its heir | whoever hears it first creates that tenure's end record, once |
| A table's machine goes from following to taking over | on that verdict | on the end record, whoever wrote it |
| A sequencer answers, but one table is stuck | that table's term is ended | a record of the tenure revokes that one term |

So a verdict must name a process and not an address, since a restarted process has a new tenure. And a table's machine must keep no timer of its own for a peer's life.
A live process whose tenure was ended begins another, and leads nothing until it has written new fences.
