# The journal

One file for each design decision: the problem, the options with their numbers, the choice, and what failed. All are model-written.
An entry describes the code of its day, and [the manual](../README.md#manual) that of today. [Bugs](bugs/README.md) have an index of their own.

## The whole system, and where its time goes

- [The first version that ran the whole job](first-version.md)
- [A layout that shows the design](layout.md)
- [Where the main job's time goes at full size](time-at-full-size.md)
- [Seeing where a request's time goes](where-the-time-goes.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [The main job at full size, on each store](runs-at-full-size.md)
- [The main job on data that it was not tuned to](untuned-data.md)
- [Timing every route and command](every-route.md)
- [The first comparison with the peers](peers.md)
- [The engines together](engines-together.md)
- [Four designs that were built, and set aside](designs-set-aside.md)
- [Fewer mechanisms](fewer-mechanisms.md)
- [The code against its sources](sources.md)

## The log and its commits

- [One layout, kept in the log](log-and-checkpoints.md)
- [The catalog, incarnations and seals](catalog.md)
- [Getting to 2,000 commits a second](group-commit.md)
- [Reads that do not wait for writes, and slots that overlap](pipelined-log.md)
- [How a slot should be written](writing-a-slot.md)
- [The slot and its copy, side by side](slot-copies.md)
- [Late copies](late-copies.md)
- [A copy that lacks its last slots](milestones.md)
- [A lost end that somebody has seen](lost-tail.md)
- [One identity for every write](write-identity.md)
- [One place decides a write's outcome](one-outcome.md)
- [What a commit did is stored](commit-effects.md)
- [A commit needs its files](required-files.md)
- [2,000 commits a second on a distant store](commit-rate.md)
- [The serial step comes first](the-serial-step-comes-first.md)
- [What a commit's receiver tells the sequencer](findings-of-forwarded-commits.md)
- [A sequencer at 500 commits a second, with merges](busy-sequencer.md)
- [Format 3](format-3.md)

## Proofs, tenures and failover

- [Tenures](tenures.md)
- [A tenure's records are kept twice](mirrored-records.md)
- [Is this still my log?](checking-the-log.md)
- [What a read must see in the store](proving-a-read.md)
- [One proof, shared by all who wait](one-proof.md)
- [Witnesses](witnesses.md)
- [Following the log, and taking over](following.md)
- [Following a slow log](catching-up-from-peers.md)
- [Slow is not dead](failure-detector.md)
- [Losing the sequencer at peak](failover-at-peak.md)
- [How the client leaves a bad coordinator](client-failover.md)
- [Working a backlog off](working-a-backlog-off.md)

## Runs, indexes and plans

- [The run format](run-format.md)
- [Statistics of scattered files](tiles.md)
- [Conditions that block bounds cannot prune](column-index.md)
- [An index that holds the entries](entries-in-the-index.md)
- [Building each index once](stored-indexes.md)
- [Stored indexes at full size](stored-indexes-at-size.md)
- [Deriving an index from the old run's](deriving-indexes.md)
- [The key index](key-index.md)
- [How files get their keys](filling-keys.md)
- [Compaction shape and finding keys among random paths](random-paths.md)
- [Look-ups that do not grow with the table](interleaved-filters.md)
- [Commits at 600M files, and a check against the last release](large-filters.md)
- [600M files with their dead rows](dead-rows.md)
- [Older versions on a distant store](older-versions.md)
- [Reading a condition's SQL](reading-sql.md)
- [Reading a plan's files](reading-plans.md)
- [Compact plans](compact-plans.md)
- [Cheaper small plans, and shorter pauses](cheaper-plans.md)
- [What a small plan must cost, and what it waits for](a-plans-roofline.md)
- [No waiting for the store under a plan's permit](cold-plans.md)
- [Statistics that contradict each other](contradictory-statistics.md)

## Merges

- [Parsing and sorting uploaded actions](sorting-uploads.md)
- [External sorting and checkpoints in parts](external-sorting-and-checkpoints-in-parts.md)
- [Making merges and full checkpoints faster](write-speed.md)
- [A merge on an object store](merge-on-an-object-store.md)
- [What a merge's 300 results cost](a-merges-results.md)
- [What a merge waits for](a-merges-waits.md)
- [How many runs a merge leaves](folded-results.md)
- [Making a merge give way](bulk-threads.md)
- [Who looks a merge's paths up](merges-on-the-members.md)
- [Merges by keys](merges-by-keys.md)
- [Conditional merges, updates and limited tokens](conditional-merges-and-tokens.md)

## Memory, cores and overload

- [Holding peak RSS, and starting quickly](launcher.md)
- [The main job in 256 MiB](small-heap.md)
- [What the budget did not count](uncounted-memory.md)
- [A plan's fixed cost, and turns by cost](turns.md)
- [Admission, and clients that are slow](admission-and-slow-clients.md)
- [Overload: which request goes next](overload.md)
- [Crowds of clients, and a hundred tables](crowds.md)

## Stores and local disks

- [Reading and creating files in a directory store](directory-store.md)
- [The S3 store](s3-store.md)
- [A store like Amazon's](a-store-like-amazons.md)
- [Requests to S3 without the SDK's pipeline](direct-calls.md)
- [The bill for requests](the-bill.md)
- [Stores that keep versions, fill up or throttle](full-and-versioned-stores.md)
- [One scheduler, one block cache, one keeper](io-layer.md)
- [A local disk that stays warm](local-disk.md)
- [One cache on all the coordinators' disks](shared-cache.md)
- [Slow members](slow-members.md)
- [Sixteen coordinators and one store](sharing-the-store.md)
- [Joining without a bump](joining.md)
- [Starting under load with no indexes](cold-start.md)
- [Starting with every disk empty](empty-disks.md)

## Many machines and many tables

- [600M files, with tenures](ten-times-the-user.md)
- [600M files on 1,000 machines](thousand-machines.md)
- [Load on S3, and on many machines](scale.md)
- [The load's tools at 600M files](many-machine-tools.md)
- [Twenty thousand tables](many-tables.md)
- [Listing many tables](listing-tables.md)
- [Namespaces, limited admins and comments](teams.md)

## Upkeep, history and backups

- [Upkeep that runs itself](automatic-upkeep.md)
- [Cleanup without reading a week of log](cleanup.md)
- [Packing beside other writers](optimize-beside-writers.md)
- [Vacuum against late deletes and wrong clocks](late-deletes-and-clocks.md)
- [Forgetting vacuumed paths](forgetting-vacuumed-paths.md)
- [A restore that is exact on a busy table](restore.md)
- [Tags](tags.md)
- [Backup and recovery](backup.md)
- [Erasure](erasure.md)
- [Verifying without writing](verify.md)
- [Renaming a table](table-rename.md)
- [Changing columns](column-changes.md)
- [Following the manual as an operator](operating.md)

## Rows and data files

- [Rows on DuckDB](rows.md)
- [Deletion vectors](deletion-vectors.md)
- [The feed of changed rows](changed-rows.md)
- [Checksums of data files](data-checksums.md)
- [Reads that do no needless work](needless-reads.md)
- [Reading only what is needed](reading-what-is-needed.md)
- [What a cell of a text file means](text-cells.md)
- [Parquet files that others wrote](foreign-files.md)
- [One reader of footers](one-footer-reader.md)
- [Types that Parquet stores as bare numbers](parquet-meanings.md)
- [Field ids](field-ids.md)
- [Files that other engines misread](other-readers.md)

## Engines

- [Keeping files off Spark's driver](spark.md)
- [Spark's transaction rule](spark-transactions.md)
- [Spark statements that lost rows](spark-replacing.md)
- [One rule for Spark's overwrites](spark-overwrite-rule.md)
- [Spark's overwrites of a part of a table](spark-partial-overwrites.md)
- [Spark's streaming source](spark-streams.md)
- [A stream's checkpoint that is set back](stream-checkpoints.md)
- [The Trino connector](trino.md)
- [The Python package](python.md)
- [Changing rows from Python](changes-from-python.md)
- [An Iceberg catalog with no manifests](iceberg-catalog.md)
- [Appends from Iceberg's own writers](iceberg-appends.md)
- [Serving PyIceberg](pyiceberg.md)
- [Real manifests for any Iceberg engine](real-manifests.md)

## Imports and exports

- [Importing a Delta log in fixed memory](delta-import.md)
- [Importing folders and Iceberg tables](ways-in.md)
- [One rule for an import's spares](one-rule-for-spares.md)
- [Keeping a Delta reader from an export that it would misread](export-caveats.md)

## Testing

- [How far 0.5.0 has been checked](checks-of-0.5.0.md)
- [Do the old bugs stay fixed in 0.5.0?](old-bugs-at-0.5.0.md)
- [How far 0.4.0 has been checked](checks-of-0.4.0.md)
- [Finding races by simulation](simulation.md)
- [Checking every answer at 60 million files](synthetic-table.md)
- [One model for every reader](model-test.md)
- [Checking the product from outside](checking-from-outside.md)
- [The outside check, and what it found](fault-check.md)
- [Checking the pipeline and the marker](checking-the-pipeline.md)
- [Checking backups and recoveries from outside](checking-recoveries.md)
- [Tests that were loosened](loosened-tests.md)

## Earlier releases and their figures

- [The full notes of the releases](earlier-releases.md)
- [Earlier figures](earlier-figures.md)
- [What format 3 costs the main job](cost-of-the-checks.md)
- [What the fixes of format 4 cost](cost-of-format-4.md)
- [The main job after the fixes of known losses](main-job-after-the-fixes.md)
