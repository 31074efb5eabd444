# Changing rows from Python

## Problem

A trial by a new user ranked this first among what stops adoption: Python could append, but not upsert, update, delete or overwrite.
The way round was to write a file and start a JVM, which took 4.4 s for one row, where delta-rs took 0.3. Overwriting a day took two versions, with a gap between them.

The commands' engine is 4,000 lines of Java around DuckDB: exact literals, partial structs, feeds, deletion vectors, fields that the table lacks. A second copy in Python would disagree with it within a release.
So a worker must run it. That raises three questions: who commits, how the change finds a worker, and whose rights its SQL has.

## Who commits

| Option | Exactly once rests on | Verdict |
| --- | --- | --- |
| A job in the log, which the worker commits | a new entry with its own receipt, expiry and result | A new stored format and new calls between coordinators. The history would name the worker's token, and epochs would belong to it |
| The worker commits with an epoch of its own for each change | epochs | They never expire, and a table keeps 10,000 |
| **The worker prepares a merge, and the writer commits it** | a merge's commit, which is known by its id already | Chosen |

Only the last was built. A worker that commits nothing may die, stall or be doubled: its merge is abandoned or expires. The writer commits one merge at a time, and prepares the next only after a conflict, which is lasting.
So the hand-over may live in one coordinator's memory. The commit carries the writer's token, so the history and the ownership of epochs are right with no more work.
A merge's commit had to learn `app` and `epoch`. The message between coordinators had room for them, and whether it was skipped is read from its receipt, so no message changed.

The cost: a worker that is killed leaves its merge open for an hour, as a killed command does. Packing keeps off those files meanwhile.

## How a change finds a worker

| Option | Verdict |
| --- | --- |
| The leases of tasks | An idle worker asks once a second, and through the sequencer. That alone misses the target. A worker in a packing job would not ask for minutes |
| One coordinator holds all statements, and the others pass requests on | Needs a rule for which, a time of grace when it changes, and long waits through a proxy. An earlier release could be the chosen one |
| **Each worker listens at every coordinator** | Chosen. Coordinators share nothing, and each knows its workers, which also gives the metric |

The writer's request stays open, with a line break four times a second. Polling by an id would need the same coordinator each time, which a load balancer does not give. A closed connection also withdraws the statement.
The board counts ticks, not time: after a pause of the coordinator, a clock would say that every worker had been silent for too long.

## Whose rights

Subqueries were refused already, and that seemed to keep table functions out. It did not. `json_serialize_plan` is a scalar function that binds any query, and
`json_serialize_plan('SELECT nope FROM read_csv(''secret.csv'')')` answered with `Candidate bindings: "alpha"`, from the file's first line. Any writer could have put that in a merge's `work` for a worker of 0.4.0.

Now that function is refused, with the two that read settings. And since such a list can miss one, each engine that binds a writer's SQL is confined to its scratch folder and the table's folders.
DuckDB resolves links before it tests a path, which would have broken tables with linked partitions. A planned file that a link leads to is therefore copied in.

## Overwrites

An overwrite of whole partitions, or of the table, needs no rows to be read. The package plans, and swaps files in a merge of its own, with no worker.
Any other condition may cut a file. Cutting it in Python would lose the fields that the table lacks, and ignore deletion vectors and clustering, so that goes to a worker.
