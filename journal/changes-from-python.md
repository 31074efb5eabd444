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

## Speed

`verification/peers/src/main/python/changes.py`: a table of ten files with 100 rows and 40 columns, on one MinIO with no delay, and nine cores of a machine whose speed drifted twofold during the runs.
Each figure is a round's median in milliseconds, of eight changes, or two for a command. Writers of one run took turns, and every table was checked afterwards.

| Run | Writer | Delete one row | Upsert ten rows |
| --- | --- | --- | --- |
| 1, after the others | Python, as first built | 1,635; 1,315; 1,339 | 2,443; 2,136; 2,036 |
| 1 | Python, with one small engine | 1,011; 725; 728 | 1,440; 1,135; 1,101 |
| 1 | delta-rs 1.5 | 986; 784; 740 | 1,802; 1,586; 1,729 |
| 2 | **Python, with the rule kept too** | **495; 551; 333** | **719; 795; 517** |
| 2 | delta-rs 1.5 | 848; 451; 433 | 1,768; 1,215; 1,118 |
| 2 | the command of 0.4.0 | 5,790; 4,067; 3,408 | 6,026; 4,306; 3,812 |
| 2 | the command now | 2,994; 3,796; 2,742 | 3,417; 3,747; 3,113 |

So a delete is level with delta-rs, and lost one round of three. An upsert takes about half its time. A worker's very first change took 2.2 s, since it loads DuckDB. Nothing was timed on the distant store.

The worker's time was in DuckDB's fixed costs and in round trips that only shared work needs:

| Change | By itself |
| --- | --- |
| A change of one task uses the engine that checked it, starts it with one thread, and stores no source, lease or counts. Clauses that are just `true` or `false` are not parsed | These were timed only together: run 1 above. On a directory, the worker's processor time fell from 0.83 to 0.50 s a change, under load |
| The rule that checked a change also runs it, if the table's definition is the same | Checking twice was 22% of a delete's wall profile. Not timed apart |
| Commands on rows keep compressed pointers | Half of a machine of 125 GiB is past their limit, so the JVM had silently ignored the archive of classes. A delete's processor time on a directory: 5.8, 5.9, 6.0 s, and then 5.2, 5.0, 5.2 |
| An archive of their own for the changing commands (`5e9151d3`, reverted) | 4.4, 4.6, 4.9 s. But the first command of each build took 37 s of processor time to make it |
| Only the first compiler (not built) | 2.2 s less processor time, and little less waiting. Large merges would pay for it |

What is left of a delete, by a wall profile before the rule was kept: a third in six calls to the coordinator, 15% in starting and closing DuckDB, and a fifth in writing and storing the file.
An engine that is started ahead would save 9%, but its scratch folder would have to outlast cleaners of temporary files. Half of a command's processor time is the JVM's compilers.
Handing a command's change to a worker would leave little but the JVM's start. It was not built.

## PyIceberg's refusal

Its append to a table without `iceberg.appends` wrote its files, and then missed a manifest. An invalid location provider stopped it earlier, but its `with` block commits even after an error, and that failure hid the first.
An invalid `commit.manifest-merge.enabled` is read before that block, and its value is the explanation.
