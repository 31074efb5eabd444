# A layout that shows the design

`core` had 84,000 lines in 39 packages side by side, and Spark's connector 113 classes in one. Nothing showed which
packages belong together. Spark and Trino depended on the whole of `core`, so a change to the sequencer rebuilt them.

Now `storage`, `format` and `planner` are modules below `core`. What stays is grouped by job, and the connector has eight packages.
One script made the change. It had the compiler resolve every reference, and made public exactly what another package
came to use: 596 classes and members. That is the price of packages in Java, and it was the main argument for leaving `run` whole.

| Choice | Why |
| --- | --- |
| The moved packages keep the prefix `dev.ledgerline.core` | A client may write runs itself and commit a handle. Such programs import `Runs`, `ChangeBuilder`, `Stores` and `Resources`, whose names therefore stay |
| `run` has `codec`, `lookup` and `merge`, but no `part` | `Part`, `BlockReader` and `Run` use one another, so that package would form a cycle |
| `Head` and `WriteCheck` stay in `sequence`; receipts stay in `write.commit`; the schedule of upkeep stays in `table` | The same: each would form a cycle until its mechanism is redesigned |
| The connector's packages may use one another | Spark's interfaces make the table the maker of scans and writes, which point back at it |

## One kind of write

`CommitRequest` had 14 positional fields, whose nulls told its kind, and eleven calls of that constructor. It now has
seven, one of them a sealed `Write`. Sending the sealed type itself between coordinators would have been shorter, but
0.4.0 could not have read it during a rolling upgrade. So `CommitMessage` keeps the old fields, and a test holds it to them.

## One repository for each checkout

CI installed its jars under one fixed version in the user's Maven repository, where a second checkout's tests could find them.
A version for each checkout would have changed the archive's name. Maven 3.8 has no chained repositories. So each checkout has
a repository of links to the user's, in which only Ledgerline's own folder is real.
