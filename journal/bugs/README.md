# Bugs

One file for each bug: who found it, how it showed, its cause, the fix, its test and its cost. All are model-written. Names such as
`log/06`, and numbers such as "known bug 7", are those of the list of bugs in 0.2.0 that this work began from. Letters such as B3 name
promises in that list.

## What the fixes cost together

The main job ran before and after, at `38260b00`. A median commit takes 10.1 ms against 4.5, and a median
small plan 19.9 against 14.9, probably because of the [listings behind each slot and before each read](holes-that-are-seen-late.md). The other ranges overlap.
Before the second of those listings, at `593a19e4`, commits took 11.1 against 6.7 and plans overlapped. Before the first, at `392b746d`, commits took 5.8 against 5.3.
That job has one coordinator and a directory. No fix was timed alone there, and followers, S3 and the few later fixes were not timed.

Single runs on a busy machine: vacuum of 2,500 files in a versioned MinIO bucket took 12.7 s instead of 2.6 s. On a MinIO that answers in 0.3 to 0.6 s,
commits of over 12 KiB ran at 40% of their rate before the [uploads in parts](half-sent-slot-locks-minio.md).

## The numbered bugs

| Number | Outcome |
| --- | --- |
| 1, a store that loses confirmed slots | A hole is now `corrupt`. Slots lost from the very end cannot be told from slots never written |
| 2, 6, 8, 10, 11, 14, 15, 17, 24, 29, 30, 34, 35, 36, 37, 38, 39 | Fixed. 11 was shown in a forced race, and on no real file server |
| 3, one wrong clock; 13, a `write` token's reach | No fix is possible; their files say why |
| 4 | Fixed: fields in arrays and maps, and a new file under a dead name |
| 5, applied twice | Fixed for the project's clients, and for callers that state when they first sent a write |
| 7, 33, Iceberg's readers | The header, and NaN partitions of files that hold the column: fixed. Mapped lists: open |
| 9, false statistics | Bounds without `column_orders`: fixed. A commit opens no file, so only `verify --data` can find false ones |
| 12 | Spreadsheet dates: refused where the column's name tells. A repeated hour: the Delta log holds no offset. Later columns in Iceberg: fixed |
| 16, uncounted heap | Fixed, except for the rows that a round of vacuum or the check of a merge's results has found: at most two bytes a path while that step runs, by reading |
| 18, 26 | Not reproduced |
| 19, a worker ends without a message | [Seen once more](failover-on-busy-coordinators.md), while it was paused. The cause is not known. A worker survived 14 pauses, but SIGHUP ends it without a word, which would fit. The check's message also stood for a failed `kill`, and now tells the two apart |
| 20, 21 | Not reproduced, but tried only on 800,000 files, at 256 MiB with a spill cap of 64 MiB |
| 22, a fault during a takeover | Fixed: 2.4 to 2.6 s in three runs |
| 23, starved or cold coordinators | Open. Seven causes are gone |
| 25, a healthy sequencer is deposed | Three causes are gone. One that is silent for a second is still replaced |
| 27 | A failure of that form is fixed. That it was the one seen is likely, not proven |
| 28, deep damage | Fixed for a repeat, and open for the first reply |
| 31, leaks | Fixed |
| 32 | A full store with many tables can be freed, and a closed table's merges are found. The ballast: open |

## The leads

| Lead | Outcome |
| --- | --- |
| A lost delete of a marker; names that overflow a decoder elsewhere; a checked exception in a task's result; another thread's redirect; an ended merge's key after the upgrade; a damaged claim; splits after eight breaks | Fixed |
| A false `numRecords` with a deletion vector; bounds of 0.0 to -0.0; 16-byte binary strings; a reused physical name | Fixed |
| A folder that is copied into a running store | Partly fixed. Open if the copy stalls, which cannot be told from a restore |
| A null list of structs in PyIceberg; NaN and -0.0 in Iceberg on Spark | The same happens on their own tables |
| Two bodies mixed under cut requests; TLS under faults; failover with 400 tables; restores that race row commands; damage to a large table; a full MinIO; an export in several parts | Tried, and held |
| An open merge's tasks after the upgrade | Not reproduced |
| A full store whose removed paths have no file; a stale 404 from `renewLease` | Fixed |
| `verify` on cold S3 with a full spill cap; vacuum on imported roots and of day-old orphans | Tried, and held |
| The Java client's times | Held under single faults. A restart followed by a freeze showed a bug |
| Flink beyond its tests; an hour under faults | Not tried |
| Failover of 100 tables on MinIO took 5.5 and 11.4 s on an overloaded machine | Not reproduced after the later fixes: 2.7 s twice |
| A deaf follower of two made the sequencer resign, for 2.4 s | As designed, by reading: it cannot tell whose fault that is |
| Repairs of a tombstone stalled commits, and could delete both copies | [Fixed](two-repairs-deleted-both-copies.md) |
| PyIceberg fails on a file with an extra column; a valid `INT96` file with a page of 18 MB is refused at 256 MiB | Reproduced, and open |
| Under faults, a `vacuum` ended in `conflict` | [One cause](vacuum-ahead-of-its-sequencer.md) is fixed. That it was the one seen is not proven |
| Beside 30 slow tables, a healthy table's feed was up to 6.5 s late. With `readSideCharPadding=false`, Spark's `DELETE` and `SELECT` picked different rows of a `CHAR` column | Each seen once, and not looked into |
| `append` refuses `query`'s CSV if a first cell starts with U+FEFF. The Java client goes on repeating for a minute after its key has expired. A slow copy in name order gets `corrupt`, not `busy`, until its log arrives | Seen, and not fixed. None has a test |
| While its roots could not be written, a sequencer stored about 3 GiB of unused runs in a minute, for a table of 160 MiB | Seen, and not fixed. No test |
| A restore's look for its files would take about 20 minutes for 2M files on a distant store. On NFS, a backup may get the inode of the folder that it replaces. Without bounds, a false null count can confirm a null partition value that was wrongly committed | By reading, and not tried |
| Long admin tokens; Polars' false null counts; `withSchemaEvolution()` from the target | Fixed |
| The outside check lets an outage, a hung command or an unexplained conflict pass, and tolerates twice the retention | [Mended](checks-that-let-a-broken-promise-pass.md), except that the build does not judge the 3 s |

## Open, wholly or in part

The [known issues](../../docs/known-issues.md) say what is left of each.

- [An overwrite from staged rows removed another writer's append](spark-staged-rows-lost-an-append.md)
- [Some stale Spark rows passed for new ones](spark-stale-rows-that-pass-for-new.md)
- [A log that had lost its last commit was served and extended](lost-last-commit-went-unnoticed.md)
- [A write that spanned a restore by hand was confirmed without its files](write-across-a-replaced-folder.md)
- [A slot that lands again can hide that its log's folder was removed](doubled-slot-hides-a-removed-folder.md)
- [Vacuum deleted the live files of the folder that replaced its table's](vacuum-went-on-in-the-next-folder.md)
- [Two merges through Iceberg that only insert can both insert a key](iceberg-insert-only-merges-race.md)
- [Trino tells the two zeros of a REAL apart](trino-tells-the-zeros-of-a-real-apart.md)
- [Trino misses a REAL's infinity in a list of doubles](trino-misses-a-reals-infinity.md)
- [DuckDB filters a dataset's floats by Arrow's rules](duckdb-filters-floats-by-arrows-rules.md)
- [A row of totals was appended as data](row-of-totals-became-data.md)
- [A late slot lengthens the retention of the version before it](late-slot-lengthens-a-retention.md)
- [A read could be taken back by a sequencer whose clock had stood still](read-rested-on-the-sequencers-clock.md)
- [An imported folder's files could change under the table](linked-file-is-written-into.md)
- [One commit under a fast clock spoiled reads by time](fast-clock-spoiled-reads-by-time.md)
- [Damaged or swapped data files give wrong rows](damaged-files-without-checksums.md)
- [A `write` token could have any file in a table's folder deleted](write-token-can-have-files-deleted.md)
- [Failover passes 3 s on coordinators that are short of processor time](failover-on-busy-coordinators.md)
- [Commits backed up without recovering at 600M files](commits-backed-up-at-600m-files.md)
- [A follower waits too long, or asks too often, for an overdue slot](waits-for-overdue-slots.md)
- [Repeated checks of the log fed an overload](repeated-checks-fed-an-overload.md)
- [Spark with Iceberg hangs on a count of files without ids](iceberg-count-hangs.md)
- [A number with an exponent became a decimal where that did harm](exponents-became-decimals.md)
- [A table with 10,000 apps takes no new one](apps-never-give-way.md)
- [An append through Iceberg committed text that is not UTF-8](iceberg-appended-text-that-is-not-utf8.md)
- [Spark committed a map with a key twice](map-with-a-key-twice.md)
- [An emptied table whose files lie elsewhere cannot be restored after a takeover](emptied-table-of-files-elsewhere.md)
- [Damage deep in a long reply breaks that reply off](deep-damage-breaks-one-reply.md)
- [A writer can take the room that a full store's ballast has made](writers-take-the-ballast.md)
- [Roots that a successor owed were left out](roots-owed-by-a-successor.md)
- [A command that may not write gets `busy` amid an unfinished takeover](read-only-command-amid-a-takeover.md)
- [A rename lost a batch of Kafka Connect's records](rename-lost-a-kafka-connect-batch.md)
- [Iceberg for Java fails on NaN partitions and on lists from mapped Delta tables](iceberg-nan-partitions-and-mapped-lists.md)
- [PyIceberg fails on a file with a column that the table lacks](pyiceberg-extra-column.md)
- [PyIceberg's `LIKE` fails on a categorical column](pyiceberg-like-on-categoricals.md)
- [Ordinary INT96 timestamps and sound decimals were refused](pyiceberg-unbounded-int96.md)
- [PyIceberg took a null list of structs for an empty one](pyiceberg-null-lists.md)
- [Delta's readers missed rows of a widened decimal, or failed on it](export-narrower-types.md)
- [A repeat from before the upgrade can be refused for a private field `keys` or `crc32c`](private-keys-spoiled-an-old-repeat.md)

## Limits that have no fix

- [Delta's readers tell the zeros apart, and Spark's filters miss ten days of 1582](delta-readers-own-filters.md)
- [False statistics or keys hide rows](false-statistics-hide-rows.md)

## Leads

None of these has a test. They come on top of the known issues that have no link.

| Part | Lead | Evidence |
| --- | --- | --- |
| Log | Correcting a slow store clock may age Iceberg writers' uncommitted files for vacuum. A long-paused follower's first commit gets `busy` | Read |
| Log | A slot's PUT that lands again much later [lengthens a retention](late-slot-lengthens-a-retention.md). With steady commits and a retention near zero, `erase` of a table with vectors [may blame restores](../loosened-tests.md#changes-since-3f34d537) | Read |
| Iceberg | PyIceberg failed on a text partition value that looks like a UUID, through `warehouse=manifests`. With 0.11.1 on a directory, such values read right after appends, an import and deletes, with and without filters. A file that lacks its partition column is refused whatever the value | Reported once, and not reproduced |
| Iceberg | Through `warehouse=manifests`, PyIceberg's `inspect.entries()` fails for want of column sizes. Under a negated filter, its `count()` includes a null partition that its rows leave out | Seen |
| Log | An unknown position gave `outcome_unknown` while the sequencer was dead | Seen once |
| Log | A deposed sequencer stopped a sound table for 13 s on versioned MinIO. [One cause](listing-missed-the-floor.md) is fixed, but the slot's age may not fit it | Seen once |
| Log | On versioned MinIO, a listing beside the pruning of milestones may show none, which skips one look for lost slots. The check of a store races only plain PUTs, though MinIO's fences go in parts | Read |
| Log | With 1,200 clients on 1,200 tables at 256 MiB, on an overloaded machine, over 90% got `busy`. A repeated full checkpoint got no answer in 90 s after store faults | Seen once |
| Commands | A query's own `x::VARCHAR = '-nan'` may miss rows, through [DuckDB's statistics](negative-nan-broke-the-row-feed.md) | Seen in DuckDB alone |
| Spark | Above 10,000 files, a checkpoint may move the bounds of splits, so that the halves of a `randomSplit` overlap. An overwrite from a moved copy that is joined to a fresh read goes unguarded | Read; seen |
| Merges | A task's result got "The body is cut off". A merge that had just been opened got `not_found` under kills and clock skips | Seen once each |
| Keys | Filling keys may drop those of columns that are not yet key columns | Read |
| Memory | A huge restore may overflow a heap of 256 MiB. Three restores of 4M in 60M files held | Read |
| Cache | A coordinator does not read a data file again if its local disk damages a block that has just arrived | Read |
| Vacuum | A Spark task that is paused for a day can leave files that vacuum never takes. A killed import leaves its links and copies | Read |
| Log | Under a clock that skipped hours, a coordinator stopped unasked, nine idle merges outlived their hour, and a sound table's run was logged as missing | Seen once each |
| Vacuum | Of 16 or more dead files in one folder, those that [MinIO leaves out of listings](minio-listings-hid-dead-files.md) would count as absent, and stay | By reading |
| Backup | A path of 1,009 bytes was backed up to S3, but was too long to recover there. A committed `.ledgerline-tmp-1` fails a backup to S3 | Seen once |
| Backup | `--discard` refuses the right id if the catalog's record has none | Read |
| Security | A chain that ends with two authorities is refused. The line `write TOKEN#note` revokes that token | Seen once; read |
| Spark | `DELETE` through a view of a cached frame gives Spark's `INTERNAL_ERROR` | Seen |
| Spark | A `foreachBatch` that fills over 1,000 folders may have overwrites refused | Read |
| Engines | Trino refused an `int` column that DuckDB wrote as Parquet V2. PyIceberg fails to append a NaN partition value | Seen |
| Commits | Keys that are kept for good grow without bound | Read |
| Commits | A fresh position got `stale` just after a recovery | Seen once |
| Backup | `--check` does not rebuild an earlier backup's index. Amid racing renames, a 404 can call the table's folder a stray copy | Seen |
| Delta | delta-rs's Arrow reader fails on an export whose list holds a null struct with a `NOT NULL` field. A followed compaction can bring in a column of nulls that `verify --data` later objects to | Seen |

## Fixed since 0.4.0

- [A deposed sequencer acknowledged a commit that the next fence had left out](older-term-hid-a-later-ones-end.md)
- [A lost record hid a takeover from the old sequencer](lost-record-hid-a-takeover.md)
- [Reads waited for a slot that was later than its copy](reads-wait-for-a-late-slot.md)
- [An unreadable spill was called a defect](unreadable-spill-is-called-a-defect.md)
- [A copy that landed without its slot stopped a sound table](lone-copy-stopped-a-sound-table.md)
- [Vacuum took a spare that an import needed](vacuum-took-a-needed-spare.md)
- [An import beside Delta's vacuum lacked files](import-beside-deltas-vacuum.md)
- [A stale mark stopped the making of spares](stale-mark-stopped-spares.md)
- [The checks beside writes queued up](checks-beside-writes-queued-up.md)
- [A followed compaction empties a column that Delta's schema lacks](followed-compaction-empties-a-column.md)
- [Delta's upkeep deletes an imported table's files](delta-vacuum-after-import.md)
- [A backup beside Delta's vacuum missed the spares](backup-missed-the-spares.md)
- [A restore brought back a lost imported file](restore-revived-a-lost-imported-file.md)
- [A file that a commit added under an imported root got no spare](file-under-the-root-had-no-spare.md)
- [`backup --check` advised giving up a backup that recovered](check-gave-up-a-sound-backup.md)
- [A merge's commit without a key landed after its `conflict` for a missing result](early-merge-commit-landed-later.md)
- [A path that format 1 vacuumed could be added without its file](path-vacuumed-in-format-1.md)
- [A commit landed after its `bad_request` or `not_found`](unfit-commit-landed-later.md)
- [The recovery simulation's floor lay at its mean](recovery-floor-at-the-mean.md)
- [A repeat was acknowledged before its milestone](repeat-before-its-milestone.md)
- [A loaded Iceberg table read later versions, and the next table of its name](iceberg-handle-outlives-a-drop.md)
- [`--newest-by` dropped the fields of a key's earlier updates](newest-by-dropped-partial-updates.md)
- [Columns in folders' names were lost](folder-columns-were-lost.md)
- [Doubtful values chose a new column's type](doubtful-values-chose-a-type.md)
- [`SHOW TABLES` listed nothing](show-tables-was-empty.md)

## Fixed with format 4

Names such as `admin/26` and `J6` in these files are those of the list of bugs in 70efe6d1. [What the fixes cost](../cost-of-format-4.md) was timed for all of them together.

- [`--mend-statistics` was refused once deletion vectors were off](mending-refused-once-vectors-were-off.md)
- [`--newest-by __v` took the table's column `v`](newest-by-took-a-similar-column.md)
- [`--newest-by` ordered times by their letters](newest-by-ordered-times-as-text.md)
- [`--total-rows skip` dropped a row of data, and kept the total](data-row-was-skipped-as-a-total.md)
- [`append` took rows for titles, and a last null for padding](rows-taken-for-titles-and-padding.md)
- [`backup --check` left earlier backups damaged](check-left-earlier-backups-damaged.md)
- [`backup` called the file of a name's next table damaged](backup-called-the-next-tables-file-damaged.md)
- [`backup` succeeded without any data file](backup-succeeded-without-data.md)
- [`changes --rows --follow` stopped at the first deletion vector](follower-stopped-at-a-vector.md)
- [`explain` left key sets out, and miscounted the live files](explain-left-key-sets-out.md)
- [`optimize` failed if it outlasted the retention](optimize-outlasted-the-retention.md)
- [`query` missed the NaN of a local Parquet file](query-missed-nan-in-a-local-file.md)
- [`recover` accepted a copy whose catalog knew of later commits](recover-ignored-the-milestone.md)
- [`recover` did not find the last table that was dropped](first-table-was-a-rival-of-the-last.md)
- [`recover` from the served store dropped the commits that landed while it copied](recover-dropped-commits-made-while-it-copied.md)
- [`recover` preferred an old backup to the table beside it](recover-preferred-an-old-backup.md)
- [`recover` ran out of memory on files of 1 MiB](recover-ran-out-of-memory.md)
- [`recover` took an old backup that lay inside the folder it was given](recover-took-a-nested-backup.md)
- [`recover` took another table's folder](recover-took-another-tables-folder.md)
- [`recover` used version numbers again](recover-reused-version-numbers.md)
- [`restore` printed a whole description in place of a version](restore-printed-a-record-for-a-version.md)
- [`update` dropped a time's offset inside a struct or list](offset-lost-in-a-nested-value.md)
- [`verify --data` failed on a column in another letter case](verify-failed-on-letter-case.md)
- [`verify --data` reported damage when vacuum overtook it](verify-beside-vacuum-reported-damage.md)
- [`verify` called a log sound whose filled keys were damaged](verify-skipped-filled-keys.md)
- [`verify` missed a damaged catalog record, and its remedy failed](damaged-catalog-record.md)
- [`yy` read 1935 as 2035](short-year-read-a-century-late.md)
- [A `byRow` commit undid a corrected entry](by-row-commit-undid-an-entry.md)
- [A backup of the next table of a name hid the earlier table's](next-tables-backup-hid-the-last.md)
- [A backup that another overtook was confirmed, but did not exist](overtaken-backup-did-not-exist.md)
- [A backup with `--allow-missing` hid a whole one](backup-of-entries-hid-a-whole-one.md)
- [A blank second line made a new table's only name a title](blank-line-made-a-name-a-title.md)
- [A busy table's commits waited for memory that three idle ones had](busy-table-waited-for-room-of-idle-ones.md)
- [A cached table gave a dropped column's values](spark-cache-outlived-changed-columns.md)
- [A checkpoint changed the order of a version's rows in Spark](spark-order-changed-with-a-checkpoint.md)
- [A checkpoint that was set back across an upgrade dropped a batch](spark-set-back-across-an-upgrade.md)
- [A clock that was put right between two starts ended retention early](clock-set-between-two-starts.md)
- [A command whose merge was abandoned exited as for bad usage](abandoned-merge-was-bad-usage.md)
- [A commit got a false `corrupt` when cleanup passed it](repeat-met-cleanup.md)
- [A commit that only took rows away could pass for harmless](remove-passed-as-rearrangement.md)
- [A commit was acknowledged although the local disk had damaged its run](damaged-spill-was-uploaded.md)
- [A commit was acknowledged with the bytes of an old local directory](replaced-spill-was-uploaded.md)
- [A compared subquery computed with a number as a float](exponent-was-computed-as-a-float.md)
- [A condition could not name a column with a line break](conditions-took-no-name-with-a-line-break.md)
- [A conditional drop that lost a race got `busy` for good](conditional-drop-was-busy-for-good.md)
- [A conflict that was kept for good refused other commits with its key](lasting-conflict-refused-another-commit.md)
- [A coordinator never became ready](coordinator-never-became-ready.md)
- [A coordinator that had just started answered nothing for seconds](restarted-coordinator-answered-in-turn.md)
- [A coordinator that was cut off from its peers took the table back](cut-off-coordinator-took-the-table-back.md)
- [A copy that was held up past `keyRetention` was applied twice](copy-older-than-its-key.md)
- [A create of a free name got `conflict` during the migration](create-lost-to-the-migration.md)
- [A create or rename got a lasting `conflict` for a free name](free-name-gets-conflict.md)
- [A create or rename was refused because another table had ended](another-tables-end-refused-a-create.md)
- [A damaged manifest list ended the coordinator](damaged-manifest-ended-the-coordinator.md)
- [A damaged spill gave an index that hid a file](damaged-spill-gave-a-wrong-index.md)
- [A damaged spill was blamed on the store](damaged-spill-was-blamed-on-the-store.md)
- [A data file that rotted replaced its sound copy in later backups](rot-replaced-a-sound-copy.md)
- [A data file that was cut short was called a bad request](cut-data-file-was-a-bad-request.md)
- [A data row became a new table's header](data-row-became-the-header.md)
- [A date format guessed zones and centuries, and dropped hours](date-format-guesses.md)
- [A delete of format 3's vacuum took a new file after the upgrade](old-delete-landed-after-the-upgrade.md)
- [A delete that landed twice took a live file](delete-that-landed-twice.md)
- [A drop and a rename ignored a position that the log lacked](drop-ignored-a-position.md)
- [A dropped column's values came back after an export](export-revived-a-dropped-column.md)
- [A failed `stat` was taken for a lost slot](failed-stat-taken-for-absence.md)
- [A failed micro-batch made its stream's copy count as new](spark-failed-batch-renewed-its-copy.md)
- [A few fresh rows let a Spark overwrite from an old copy through](spark-fresh-rows-hid-an-old-copy.md)
- [A few plans on long partition values ended the coordinator](plans-on-long-partition-values.md)
- [A float's own spelling missed its row at a tie](float-at-a-tie-missed-its-row.md)
- [A follower served less than another had, after a slot in flight was lost](follower-went-behind-a-served-slot.md)
- [A follower that had replayed around damage let an old commit land twice](follower-missed-forgotten-keys.md)
- [A forwarded commit landed after its answer](forwarded-call-landed-twice.md)
- [A handle whose vectors were joined was not known to be used](amended-handle-served-twice.md)
- [A job that loaded one partition was refused after a hundred rounds](spark-refused-the-hundredth-load.md)
- [A key set missed files on the other side of a widening](key-set-across-a-widening.md)
- [A key set on a binary or long partition value planned other partitions](key-set-planned-other-partitions.md)
- [A keyed drop or rename that got `not_found` took the next table](refused-drop-took-the-next-table.md)
- [A killed import left half-written copies for good](killed-import-left-half-copies.md)
- [A killed import's copies stayed for good](import-copies-had-no-note.md)
- [A killed merge and a changed column stopped all packing](dead-merge-stopped-packing.md)
- [A landed write's late repeat was called unwritten](forgotten-write-was-called-unwritten.md)
- [A landed write's repeat did not get its version](repeats-without-an-answer.md)
- [A late copy of an opening reopened a merge by a key set](late-opening-reopened-a-merge.md)
- [A late delete could take a backup's mended run](late-delete-took-a-mended-run.md)
- [A listing missed the floor, and a sound table was stopped](listing-missed-the-floor.md)
- [A marker that came back gave two commits one version](marker-that-came-back.md)
- [A merge by a key set opened again, with its old results](merge-by-a-key-set-opened-again.md)
- [A merge committed a file of an earlier table's folder](merge-took-a-file-of-the-former-folder.md)
- [A merge could have a worker read a file outside the table's folder](worker-read-a-source-outside-the-table.md)
- [A merge on a struct's field showed as a delete and an insert](spark-merge-on-a-struct-field-was-no-update.md)
- [A merge that ended while the list was sent was shown as open](ended-merge-was-listed-as-open.md)
- [A merge's commit landed after it got `conflict`](merge-landed-after-its-conflict.md)
- [A migrated table that nobody wrote did not notice a lost last commit](migrated-table-had-no-milestone.md)
- [A moment without room left retention to one wrong clock](failed-probe-left-one-clock.md)
- [A negative NaN made the row feed print what is not JSON](negative-nan-broke-the-row-feed.md)
- [A new table took the folder of another's imported files](new-table-took-an-imported-root.md)
- [A new table's only column was taken for a title](only-column-taken-for-a-title.md)
- [A number became a float although it also met a wider column](float-spelling-spoiled-a-wider-column.md)
- [A number with an exponent missed its float as a query's column](exponent-in-a-joined-query.md)
- [A number with an exponent missed its float](exponent-missed-its-float.md)
- [A plan named a copy that was never made](plan-named-a-copy-that-was-never-made.md)
- [A queued read served a slot of which its sequencer had not been told](queued-read-served-an-untold-slot.md)
- [A recovered table skipped two more versions after it was served](recovered-table-skipped-again.md)
- [A recovery that an earlier release had prepared dropped commits](old-unpublished-recovery-dropped-commits.md)
- [A recovery under a renamed table's name lost Kafka Connect's records](recovery-took-a-sinks-name.md)
- [A refusal had Iceberg's writers delete committed files](iceberg-refusal-deleted-committed-files.md)
- [A refused commit landed once its token's role had changed](refusal-depended-on-the-role.md)
- [A refused import kept Delta's new files for good](refused-import-kept-links.md)
- [A refused restore or alteration landed once its tag or column existed](refused-restore-landed-later.md)
- [A rename that took effect answered `busy`](landed-rename-answered-busy.md)
- [A renamed table's 404 told its new name to a limited token](old-name-told-a-hidden-name.md)
- [A repeat was refused after a change of columns](repeat-after-added-column.md)
- [A repeated `recover` dropped commits if only one run went by number](recover-by-number-was-no-repeat.md)
- [A repeated `recover` kept a damaged file of an earlier attempt](recover-kept-a-stale-copy.md)
- [A repeated `recover` published a copy of the wrong size](recover-kept-a-short-copy.md)
- [A repeated `restore` command reported `version_expired`](repeated-restore-command-said-expired.md)
- [A second import undid the table's own commits](import-went-by-a-label.md)
- [A second rename turned a refused file's values into nulls](second-rename-turned-a-refusal-into-nulls.md)
- [A slow clock that was put right let vacuum take retained versions](corrected-clock-stayed-slow.md)
- [A slow Spark merge erased a column that was added meanwhile](spark-slow-merge-erased-a-new-column.md)
- [A small handle served more than once](small-handle-serves-twice.md)
- [A sound fence was logged as damaged](sound-fence-was-logged-as-damaged.md)
- [A Spark job's log of its runs counted as a copy of its target](spark-run-log-counted-as-a-copy.md)
- [A Spark overwrite from a variable or an observation removed an append](spark-variables-and-observations-lost-an-append.md)
- [A Spark overwrite from the table's own feed removed an append](spark-overwrite-from-its-own-feed.md)
- [A Spark stream through Iceberg overwrote a committed file](iceberg-stream-overwrote-a-committed-file.md)
- [A Spark upsert from three kinds of copy brought a deleted row back](spark-lost-track-of-copies.md)
- [A spill that was cut short was blamed on the store](short-spill-was-blamed-on-the-store.md)
- [A stated title became a new table's header](stated-title-became-the-header.md)
- [A stream took restored rows for new ones](spark-stream-took-revived-rows-for-new.md)
- [A table that an old command had just imported could lose its name](late-table-lost-its-name.md)
- [A table that format 1 or 2 had dropped was recovered empty](old-dropped-table-recovered-empty.md)
- [A table that was damaged at the upgrade could later vanish unnoticed](table-damaged-at-the-upgrade-could-vanish.md)
- [A table with columns of its own could not follow a compaction](own-columns-stopped-a-followed-compaction.md)
- [A table's `isolation` bound only Spark](table-isolation-bound-only-spark.md)
- [A task's lost result went unnoticed, and a second one counted](lost-result-went-unnoticed.md)
- [A typo in the token file kept a removed token valid](typo-kept-a-removed-token-valid.md)
- [A vector revived a file that had been rewritten since its read](vector-revived-a-rewritten-file.md)
- [A worker ended without a message](worker-ended-without-a-message.md)
- [A write that is remembered for good was refused while its key was in use again](reused-key-hid-a-lasting-one.md)
- [A writer that was paused for a day left files that vacuum never took](paused-writer-left-unnoted-files.md)
- [After `recover`, a merge's repeated opening was told to take a new key](merge-key-after-recover.md)
- [After a drop, a removed file was appended with swapped columns](removed-file-appended-with-swapped-columns.md)
- [After a recovery, an old `schemaVersion` was read as the newest](old-schema-version-after-recover.md)
- [After a set-back, versions whose files vacuum took are still planned](vacuumed-versions-are-planned-after-a-set-back.md)
- [An anti join with a cached table inserted a key twice](spark-cached-anti-join-doubled-a-key.md)
- [An earlier release's command deleted a committed update's files](older-command-swept-an-updates-files.md)
- [An emptied staging table stopped every later merge from it](spark-took-an-emptied-table-for-a-copy.md)
- [An expired key set was called `corrupt`](expired-key-set-was-called-corrupt.md)
- [An export's readers missed the NaN rows of pyarrow's files](export-missed-hidden-nans.md)
- [An Iceberg append of empty lists was refused for a type that fits](iceberg-refused-shorts-in-empty-lists.md)
- [An Iceberg partition value out of range gave an internal error](iceberg-partition-out-of-range.md)
- [An import by a command of format 2 was confirmed after the upgrade, but not served](old-import-after-the-migration.md)
- [An import kept the copy of a path's earlier file](import-kept-a-stale-copy.md)
- [An import that Delta's log made fail secured no earlier file](refused-import-linked-nothing.md)
- [An import trusted an empty or rewritten log file](import-trusted-log-files.md)
- [An imported file could be added after vacuum had deleted its last link](vacuumed-spare-was-added-again.md)
- [An imported partition in the repeated hour was an hour early](import-repeated-hour.md)
- [An overtaken import reported a version with later rows](overtaken-import.md)
- [An upgraded import was planned under its copies](upgraded-import-was-planned-under-its-copies.md)
- [Backups kept a file's damaged copy after the file was mended](backups-kept-a-file-that-was-mended.md)
- [Commands changed a literal to fit its type](literals-lost-offsets-and-digits.md)
- [Commands rounded a literal that was not itself an operand](literals-rounded-out-of-sight.md)
- [Commits that each fit under the spill cap got `spill_cap_exceeded` together](commits-that-fit-the-spill-cap-got-507.md)
- [Commits waited for other coordinators' empty disks](commits-waited-for-empty-disks.md)
- [Copies of a refused drop or rename got two answers](refused-copies-got-two-answers.md)
- [Counting small files outgrew the heap](packing-census-outgrew-the-heap.md)
- [Damage to a run of keys let a commit land twice](damaged-keys-let-a-commit-land-twice.md)
- [Damaged caches were blamed on the store](damaged-caches-were-blamed-on-the-store.md)
- [Delta Kernel moved days of 1582, and pruned a file for -0.0](kernel-misread-an-exports-values.md)
- [delta-rs filtered an export on the wrong column](export-reused-name.md)
- [delta-rs misapplied an export's deletion vectors](export-vectors-in-delta-rs.md)
- [Each repeat of a failed backup stored the same files again](failed-backups-copied-everything-again.md)
- [Every thread held its own copy of a large slot](heap-after-a-scattered-removal.md)
- [Filters through Iceberg for Java missed NaN and zeros](iceberg-filters-missed-nan-and-zeros.md)
- [Following Delta's compaction undid a corrected partition value](followed-compaction-undid-a-commit.md)
- [Iceberg read old snapshots by later names](iceberg-old-snapshots-took-later-names.md)
- [Iceberg's appends were confirmed before their files were synced](iceberg-appends-were-not-synced.md)
- [Iceberg's numbered streams never gave way](iceberg-numbered-streams-never-gave-way.md)
- [Idle tables' upkeep waited for a dead sequencer](upkeep-waited-for-a-dead-sequencer.md)
- [In a versioned bucket, Python's appends left versions of their notes](python-left-versions-of-its-notes.md)
- [Incremental reads through Iceberg gave no rows](iceberg-incremental-reads-gave-no-rows.md)
- [Joining two deletion vectors dropped the file's keys](joined-vector-dropped-keys.md)
- [Joins with large key sets outgrew the heap](key-set-joins-outgrew-the-heap.md)
- [Live files under `_staging/` were taken for notes](live-files-taken-for-notes.md)
- [Making literals exact changed answers that were right](exact-literals-changed-right-answers.md)
- [On MinIO, a sequencer that stops amid a slot's upload stopped its table for 30 s](half-sent-slot-locks-minio.md)
- [One cut 404 from S3 ended a backup](cut-refusal-was-not-repeated.md)
- [One key opened two merges](one-key-opened-two-merges.md)
- [One late slot let vacuum take a retained version](late-slot-shortened-retention.md)
- [One link or unreadable file stopped every vacuum](unreadable-file-stopped-vacuum.md)
- [One lost object let a refused drop take the next table](lost-decision-let-a-drop-land.md)
- [One run under a slow clock let vacuum take a retained version](slow-clock-at-one-start.md)
- [One small delete made a large commit of vectors stop all appends](vectors-were-joined-in-the-serial-step.md)
- [One token could have another's batches skipped](token-used-anothers-epoch.md)
- [One wrong bit made the upgrade deny a table](damaged-format-byte-hid-a-table.md)
- [Over HTTP/1.0, a cut Arrow plan could look whole](cut-arrow-plan-looked-whole.md)
- [Packing empty files stopped streams](packing-empty-files-stopped-streams.md)
- [Polars gave an export's null partition for filters that exclude it](polars-lets-null-partitions-through.md)
- [Polars read deleted rows from an export](export-vector-under-an-escape.md)
- [PyIceberg appended the rows of both zeros twice](pyiceberg-doubled-rows-of-both-zeros.md)
- [PyIceberg fails on a decimal with more digits than an older file has](pyiceberg-fails-on-a-wider-decimal.md)
- [PyIceberg misfiltered files that hold a number in 32 bits](pyiceberg-narrowed-literals.md)
- [PyIceberg missed the NaN rows of pyarrow's files](pyiceberg-misses-hidden-nans.md)
- [PyIceberg was refused for null lists that it would not have changed](pyiceberg-refused-for-harmless-null-lists.md)
- [PyIceberg's `!=` gave the rows of files that lack the column](pyiceberg-matched-absent-columns.md)
- [PyIceberg's lists missed zeros](pyiceberg-lists-missed-zeros.md)
- [Python could not read a categorical inside a struct](python-failed-on-nested-categoricals.md)
- [Python's append aborted on empty lists of maps](python-aborted-on-empty-lists-of-maps.md)
- [Python's append changed mixed objects from pandas](python-changed-mixed-objects.md)
- [Python's append changed NumPy values among objects](python-changed-numpy-values.md)
- [Python's append ignored the encryption that was asked for](python-ignored-s3-encryption.md)
- [Python's files hid their NaN from other readers](python-footers-left-nan-out.md)
- [Python's guard of mixed objects misjudged Arrow's scalars and keys of bytes](python-guard-misjudged-scalars-and-keys.md)
- [Readers built on Arrow gave other years for far INT96 timestamps](far-int96-timestamps.md)
- [Registered files were confirmed before they were synced](registered-files-were-not-synced.md)
- [Renaming a table failed an open Trino transaction](trino-transaction-lost-a-renamed-table.md)
- [Repeating a killed `recover --replace` dropped the commits made since](repeated-recover-dropped-commits.md)
- [Rows above a narrow header were dropped](rows-above-header-dropped.md)
- [Rows that a Spark program took from its own copy, or from a stream, undid an append](spark-frames-from-copies-and-streams.md)
- [Slow tables delayed a healthy table's feed](slow-tables-delayed-a-healthy-feed.md)
- [Spark committed text that is not UTF-8](spark-wrote-text-that-is-not-utf8.md)
- [Spark dropped a statement's options](spark-dropped-stated-options.md)
- [Spark dropped the options on the name of a WITH query](spark-dropped-options-on-a-with-query.md)
- [Spark gave a deletion vector to a file whose entry miscounts its rows](spark-marked-a-miscounted-file.md)
- [Spark took a copy for unrelated rows, and removed an append](spark-took-a-copy-for-unrelated.md)
- [Spark took an overwrite for a delete, and doubled a key](spark-took-an-overwrite-for-a-delete.md)
- [Spark's DELETE from a view took other rows](spark-delete-from-a-view-took-other-rows.md)
- [Spark's feed invented updates of rows with a NaN](spark-feed-invented-updates-of-nan.md)
- [Spark's NOT IN skipped rows of a widened column](spark-not-in-on-a-narrower-file.md)
- [Stale blocks in a spill passed their checksums](stale-spill-passed-its-checksums.md)
- [The backlog of a failover outlasted its fault](backlog-outlasted-its-fault.md)
- [The feed from the version just before a recovery gave all files as new](feed-across-a-recovery.md)
- [The feed of rows missed a zero's sign, and Python's saw a NaN's](feed-missed-the-sign-of-zero.md)
- [The first backup after an upgrade closed the way back](nightly-backup-closed-the-way-back.md)
- [The folder with a dropped table's name held a live table](dropped-tables-folder-was-not-named.md)
- [The guards on literals and on a source's order refused right uses](new-guards-refused-right-uses.md)
- [The Iceberg catalog acknowledged what it had ignored](iceberg-ignored-parts-of-a-request.md)
- [The Java client's feed gave up although it made progress](feed-gave-up-despite-progress.md)
- [The last coordinator refused its clients](survivor-refused-its-clients.md)
- [The last coordinator waited too long for two frozen ones](last-coordinator-waited-too-long.md)
- [A copy of a table that an old command was just creating was served](copy-of-a-new-old-table.md)
- [A later removal of another path made vacuum delete a new file under a dead name](later-removal-condemns-a-new-file.md)
- [Vacuum reported files as deleted that MinIO's listing had left out](minio-listings-hid-dead-files.md)
- [The loss of old keys stopped every merge](lost-lasting-keys-stopped-merges.md)
- [The repeat of a landed Iceberg append was told that nothing was written](iceberg-repeat-taken-for-a-rollback.md)
- [The upgrade steps did not say that an earlier release's `backup` stops working](old-commands-stop-at-the-upgrade.md)
- [Threads that shared an Iceberg catalog were refused for a lost cookie](iceberg-threads-lost-their-cookie.md)
- [Tokens crossed the network in the clear by default](tokens-crossed-the-network-in-the-clear.md)
- [Turning versioning on during a vacuum let a repeated delete take a live file](versioning-turned-on-amid-a-vacuum.md)
- [Two copies of a recovery made the new table skip versions](racing-recoveries-skipped-versions.md)
- [Two readers believed the lengths in a page's header](page-header-lengths-were-believed.md)
- [Vacuum barred a killed import for good](vacuum-barred-a-failed-import.md)
- [Vacuum deleted a file that only shared its path with an imported one](vacuum-took-the-namesake-of-an-imported-file.md)
- [Vacuum deleted imported files without listing them](vacuum-took-links-unlisted.md)
- [Vacuum never deleted what a killed `delete` left](vacuum-left-a-killed-deletes-files.md)
- [Vacuum's own note made it delete a file that was a moment old](vacuums-own-note-took-a-new-file.md)
- [What a killed create left failed `verify` of the next table](killed-create-failed-verify.md)
- [While roots could not be written, the sequencer filled the store](failed-roots-filled-the-store.md)
- [With `preserveCharVarcharTypeInfo`, Spark could not make a `VARCHAR` column](spark-refused-a-preserved-varchar.md)
- [With Kryo, no Spark statement could remove a file](spark-with-kryo-removed-no-file.md)
- [With one clock, a wrong time ended retention early](only-clock-is-wrong.md)

## Fixed with format 3

The sections above the list of open bugs describe release 0.3.0.

| Bug | Listed as |
| --- | --- |
| [Hung tables took all of the store's connections](hung-tables-took-all-connections.md) | record/03 |
| [A parallel loop got fewer threads than there were cores](loops-lost-their-helpers.md) |  |
| [A version that nobody saw](version-that-nobody-saw.md) |  |
| [Spark rows that had lost their origin counted as new rows](spark-rows-that-lose-their-origin.md) | clients/06 |
| [A plain append did not conflict on what its checkpointed rows read](spark-append-forgets-what-a-checkpoint-read.md) | clients/07 |
| [A copy that was held up past `keyRetention` was applied twice](copy-older-than-its-key.md) | record/07 |
| [A Spark MERGE or DELETE from a checkpoint of its target deleted later appends](spark-checkpoint-merge-deleted-appends.md) |  |
| [A Spark UPDATE or DELETE failed on an aggregate that is correlated by an inequality](spark-aggregate-correlated-by-an-inequality.md) |  |
| [A Spark statement that finds what a checkpoint lacks can reach later appends](spark-absence-by-an-outer-join.md) |  |
| [A backup that replaced a served table's folder got commits behind a hole](replaced-folder-went-unnoticed.md) |  |
| [A paused sequencer's slot could land in the log of the next table, if the folder was removed](late-slot-in-a-removed-folder.md) |  |
| [A table's folder that is copied into a running store can be taken over half copied](half-copied-folder.md) |  |
| [Cleanup can reach the next table if a dropped table's folder is removed](cleanup-in-a-folder-that-is-being-removed.md) |  |
| [Spark's `catalog.listTables` fails on a Ledgerline catalog](spark-catalog-lists-no-tables.md) |  |
| [Two kinds of hole in the log were seen too late](holes-that-are-seen-late.md) |  |
| [A row of only nulls does not come back from CSV](csv-row-of-nulls-is-skipped.md) |  |
| [A Spark MERGE, UPDATE or DELETE fails if its condition names `_file`](spark-file-column-in-a-condition.md) |  |
| [A Spark MERGE added its columns and then failed, if its source was a frame of the target](spark-schema-evolution-from-its-target.md) |  |
| [Vacuum deleted the live files of the folder that replaced its table's](vacuum-went-on-in-the-next-folder.md) |  |
| [A write that spanned a folder's replacement was confirmed without its files](write-across-a-replaced-folder.md) |  |
| [A quoted header above bare numbers had two writers](quoted-header-above-bare-numbers.md) |  |
| [Two stray quotes in a file of tabs could join rows](stray-quotes-between-tabs.md) |  |
| [Harmless Spark statements get `conflict` from an unrelated append](spark-harmless-statements-get-conflict.md) |  |
| [A flipped bit in a data file gave a wrong answer](flipped-bit-in-a-data-file.md) |  |
| [The Iceberg catalog pruned nulls and NaN under NOT](iceberg-not-pruned-nulls.md) |  |
| [A merge that stopped before it opened left its source for good](killed-merge-left-its-source.md) |  |
| [A merge that had landed was reported as abandoned](landed-merge-reported-as-abandoned.md) |  |
| [A large commit waited at a coordinator that had lost its store](large-commit-waited-at-a-cut-off-sequencer.md) |  |
| [A lasting refusal by the store said to try again](lasting-refusal-said-try-again.md) |  |
| [Many files failed on a slow link](many-files-on-a-slow-link.md) |  |
| [A query failed for another table's fault](query-failed-for-another-table.md) |  |
| [Spark failed after `ADD JAR`](spark-after-add-jar.md) |  |
| [Spark's `DELETE FROM t` failed unless the partition columns came last](spark-delete-without-where-failed.md) |  |
| [Spark ignored read options](spark-ignored-read-options.md) |  |
| [A profile of `aws sso login` could not sign in](sso-profile-could-not-sign-in.md) |  |
| [Vacuum's deletes got the log's writes throttled](vacuum-got-commits-throttled.md) |  |
| [verify --data of a wide table ran out of memory](verify-of-a-wide-table.md) |  |

## Fixed in 0.3.0

| Bug | Listed as |
| --- | --- |
| [An I/O error on slot 0 stopped the table](unreadable-first-slot.md) |  |
| [A source that threw a checked exception had a part committed](source-exception-committed-a-part.md) | clients/01 |
| [The client said "nothing was written" without a coordinator's word](client-ended-doubt-without-an-answer.md) | clients/02, leads-store/09, leads-store/01 |
| [A Spark MERGE inserted keys that the table had](spark-merge-ran-its-source-twice.md) | clients/03 |
| [A reply that was cut in its head was believed](reply-cut-in-its-head.md) | clients/04 |
| [A failed CREATE TABLE AS dropped another writer's commit](failed-new-table-dropped-a-commit.md) | clients/05 |
| [A Spark append of checkpointed rows conflicted with the job's own delete](spark-append-conflicts-with-own-delete.md) | clients/06 |
| [An overwrite from the table itself lost appends if its rows went through an RDD or a checkpoint](spark-overwrite-through-an-rdd.md) | clients/06 |
| [A MERGE in foreachBatch undid an update if the stream was joined with its target](spark-stream-joined-with-its-target.md) | clients/07 |
| [A Spark job could not put kept rows back if its append also looked at the table](spark-kept-rows-could-not-be-put-back.md) | clients/07 |
| [A Spark statement did not conflict on what its subquery read of the target](spark-forgot-what-its-subquery-read.md) | clients/07 |
| [`restore` ignored `withVersion`](restore-dropped-its-condition.md) | clients/08 |
| [Spark's session settings changed the values that it read and rewrote](spark-session-settings-changed-values.md) | clients/09 |
| [A Spark filter on ten days of 1582 named another day](spark-filters-on-days-of-1582.md) | clients/10 |
| [A Spark UPDATE with a LIMIT subquery lost some rows and doubled others](spark-update-with-a-varying-subquery.md) | clients/11 |
| [A Spark UPDATE with a UDF beside a subquery lost and doubled rows](spark-update-asks-a-udf-twice.md) | clients/11 |
| [A Spark DELETE whose condition always holds deleted nothing](spark-delete-of-all-rows-deleted-none.md) | clients/12 |
| [CREATE TABLE AS from tables with column mapping wrote an unreadable table](spark-new-table-inherited-storage-names.md) | clients/13 |
| [`follow` went on in the next table of that name](feed-went-on-in-the-next-table.md) | clients/14 |
| [REPLACE WHERE on a CHAR partition column removed nothing](spark-replace-where-on-a-char-partition.md) | clients/15 |
| [Three ordinary Spark statements failed with INTERNAL_ERROR](spark-internal-errors-in-choosing-files.md) | clients/16 |
| [A listener's checked exception skipped an action](listener-exception-skipped-an-action.md) | clients/17 |
| [The import believed delta-rs's null counts for lists and maps](imported-null-counts.md) | formats/01 |
| [The import believed rounded decimal bounds that had been printed again](imported-decimal-bounds.md) | formats/02 |
| [An added column shared the storage of a renamed one](added-column-shares-storage.md) | formats/03 |
| [A catch-up kept a NOT NULL that Delta had dropped](catch-up-keeps-not-null.md) | formats/04 |
| [Spark made up a value for a null in a NOT NULL column](spark-made-up-values-for-nulls.md) | formats/04 |
| [An export passed a column in another letter case](export-letter-case.md) | formats/06 |
| [Spark answered MIN and MAX on an export from loose bounds](export-loose-bounds.md) | formats/07 |
| [An exported timestamp maximum hid the rest of its millisecond](export-cut-maximum.md) | formats/08 |
| [PyIceberg counted no rows if it selected no column](pyiceberg-empty-selection.md) | formats/09 |
| [False footer bounds of wide decimals hid rows from other engines](false-footer-bounds.md) | formats/10 |
| [An export of over 20,000 files checked no types](large-export-unchecked.md) | formats/11 |
| [The import believed timestamp bounds whose offset had lost its seconds](imported-timestamp-offsets.md) | formats/12 |
| [Spark's partition folders kept spaces and other punctuation](spark-partition-folders-with-punctuation.md) | formats/13 |
| [delta-rs could not remove exported files with punctuation in their paths](export-paths-survive-a-delete.md) | formats/13 |
| [A catch-up did not notice that the Delta log had been rolled back](catch-up-after-rollback.md) | formats/14 |
| [Iceberg for Java read timestamps in milliseconds as 1970](iceberg-millisecond-timestamps.md) | formats/15 |
| [A new file took the place of an imported one of the same name](own-file-replaces-imported-one.md) | formats/16 |
| [PyIceberg read arrays and maps as null if their members had field ids](iceberg-member-ids.md) | formats/17 |
| [Iceberg for Java found no row for infinity in a float column](iceberg-float-extremes.md) | formats/18 |
| [A continuous Spark stream doubled rows after a restart](spark-continuous-stream-doubled-rows.md) | leads-rows/02 |
| [A gzip file with a damaged later member lost its rows](gzip-later-members-lost.md) | leads-rows/03 |
| [Two stray quotes in a tab-separated file joined rows](stray-quotes-join-rows.md) | leads-rows/04 |
| [A nested key with a null in it matched](merge-key-with-nested-null.md) | leads-rows/05 |
| [Partition values were accepted in spellings that readers take otherwise](partition-spellings.md) | leads-rows/08 |
| [An add with `"dataChange":false` passed a serializable commit](add-only-commit-passed-as-rearrangement.md) | leads-rows/10 |
| [A catch-up ignored a changed retention](catch-up-ignores-retention.md) | leads-rows/11 |
| [The import refused a log with a half-written checkpoint](cut-delta-checkpoint.md) | leads-rows/12 |
| [Spark cut nanoseconds, and guessed the zone of old files](spark-cut-nanoseconds-and-guessed-zones.md) | leads-rows/13 |
| [A proxy's own status made commands delete committed files](proxy-status-deletes-files.md) | leads-store/01, leads-store/09 |
| [A failing takeover answered `bad_request` for a landed commit](failed-takeover-hid-a-landed-commit.md) | leads-store/02 |
| [The answer to a batch of deletes was not read key by key](batch-delete-was-believed.md) | leads-store/05 |
| [On a slow link, a slot that was written could not be read back](slow-link-cannot-read-what-it-wrote.md) | leads-store/07 |
| [A forwarded call that was lost on the way waited for ever](forwarded-call-waits-for-ever.md) | leads-store/08 |
| [A merge's idle hour started again at each takeover](idle-hour-restarts-at-takeover.md) | leads-store/10 |
| [A repeat was refused after a column had been added](repeat-after-added-column.md) | log/01, record/01 |
| [A committed merge answered as an abandoned one](committed-merge-looked-abandoned.md) | log/02, record/02 |
| [A repeated handle was refused once its runs were gone](repeated-handle-after-cleanup.md) | log/03 |
| [A table took no writes while another process answered at its dead sequencer's address](stranger-at-sequencers-address.md) | log/04, record/11 |
| [Half an emoji in a merge's author stopped all writes to its table](unencodable-entry-stops-table.md) | log/05 |
| [A few thousand similar `app` names made a table `corrupt`](similar-names-overflow-decoders.md) | log/06 |
| [A commit that was dated before a freeze expired early](frozen-machine-shortened-retention.md) | log/08 |
| [A slow clock at a follower reopened an abandoned merge](slow-clock-reopened-a-merge.md) | log/09 |
| [Concurrent alterations of a wide table made a slot that nobody could read](slot-too-large-to-read.md) | log/10 |
| [A handle of two runs served a task and then a commit](handle-of-two-runs-used-twice.md) | log/11 |
| [A commit landed after its repeat had got `conflict`](refused-commit-landed-later.md) | log/12 |
| [A drop erased the versioned bucket's copy of the table](drop-erased-the-backup.md) | operator/01 |
| [A point in time within the retention gave a table that stayed `corrupt`](restored-bucket-was-corrupt.md) | operator/02 |
| [A running coordinator took a lost slot for the end of the log](missing-slot-taken-for-end.md) | operator/03, leads-store/04 |
| [A coordinator on a copy of a store wrote to the original](copy-of-store-writes-to-original.md) | operator/04, record/10 |
| [`verify` believed caches, and left out what only older versions need](verify-believed-caches.md) | operator/05, operator/06, operator/12 |
| [One path that could not be deleted stopped vacuum for good](one-path-stopped-vacuum.md) | operator/07 |
| [A restore's adds said that they changed no data](restore-said-no-data-change.md) | operator/08, reads/02, log/07 |
| [`--retention 1M` set one minute](capital-m-was-a-minute.md) | operator/09 |
| [A repeated `restore` command reported `version_expired`](repeated-restore-command-said-expired.md) | operator/10 |
| [An upgrade revived a dropped table's claim, and vacuum deleted live files](revived-claim-deleted-live-files.md) | operator/11 |
| [A stray file among the slots failed its table and the list of all tables](stray-file-in-log.md) | operator/13 |
| [A full store with hundreds of tables could not be freed](takeovers-ate-the-ballast.md) | operator/14 |
| [With a silent store, SIGTERM took 5 s for each table](stop-waits-for-each-table.md) | operator/15 |
| [A partition's index was built with another table's type](index-of-another-tables-partition.md) | reads/01 |
| [Spark removed whatever files a plan listed](spark-removed-files-on-the-word-of-a-plan.md) | reads/01 |
| [Commits were lost if a dropped table's folder was removed and the name used again](create-after-folder-removed.md) | reads/03 |
| [A bad `version` or `timestamp` in a JSON body read the newest version](bad-version-read-the-newest.md) | reads/04, leads-rows/09 |
| [A cut binary maximum did not cover 0xFF](binary-maximum-missed-ff.md) | reads/05 |
| [A condition lost what followed `//`](condition-lost-a-part.md) | reads/07, reads/06 |
| [On a busy table a full checkpoint shared runs with the one before](full-checkpoint-shares-runs.md) | reads/08 |
| [A store fault on one table took every coordinator out of service](one-table-sickens-all.md) | record/03, leads-store/06 |
| [With two coordinators, a mute sequencer was never replaced](mute-sequencer-of-two.md) | record/05 |
| [A fault during a takeover cost a second silence](fault-during-takeover.md) | record/06 |
| [Resident memory passed `--memory` when the store fell silent](resident-memory-passed-the-limit.md) | record/08 |
| [Checkpoints that were under way at a takeover were skipped for good](checkpoints-skipped-at-takeover.md) | record/09 |
| [A delete that took the row as a whole removed rows that did not match](delete-removes-unmatched-rows.md) | rows/01, rows/10 |
| [A locale that is not installed changed the letters of a condition](uninstalled-locale-mangles-arguments.md) | rows/02 |
| [A date format guessed zones and centuries, and dropped hours](date-format-guesses.md) | rows/03, rows/14, leads-rows/06 |
| [Rows above a narrow header were dropped](rows-above-header-dropped.md) | rows/04 |
| [A merge missed a large float key](merge-misses-float-key.md) | rows/05 |
| [A query printed nested binary values, NaN and decimals wrongly](nested-values-printed-wrongly.md) | rows/06 |
| [A byte order mark became data](byte-order-mark-becomes-data.md) | rows/07 |
| [A name with dots and an AT clause read another table](dotted-name-reads-another-table.md) | rows/08 |
| [A cut listing made a merge delete its own committed files](cut-listing-deletes-committed-files.md) | rows/09 |
| [Two failures gave advice that could not work](row-commands-advice.md) | rows/11 |
| [A column that only some inputs lacked was not reported](missing-column-not-reported.md) | rows/12 |
| [A column with a line break in its name could not be filtered](line-break-in-column-name.md) | rows/13 |
| [Coordinators stayed unhealthy long after the store was back](unhealthy-after-store-outage.md) | stress/01 |
| [One coordinator's full local disk stopped a table's commits everywhere](sick-local-disk-stops-commits.md) | stress/02 |
| [Small commits with long partition values killed the coordinator](inline-runs-kept-partition-text.md) | stress/03 |
| [Many alters of a large schema killed a small coordinator, at every start](alters-of-a-large-schema-filled-the-heap.md) | stress/04 |
| [A full checkpoint with long statistics killed a small coordinator](bounds-of-a-run-outgrew-the-heap.md) | stress/05 |
| [Commits with `readVersion` killed the sequencer of a large table](read-checks-outgrew-the-heap.md) | stress/06 |
| [Splits over long paths killed the coordinator](splits-judged-paths-by-the-first.md) | stress/07 |
| [Commits that each fit under the spill cap got `spill_cap_exceeded` together](commits-that-fit-the-spill-cap-got-507.md) | stress/08 |
| [Slow uploads to one table got another's commits refused](slow-uploads-hold-up-other-tables.md) | stress/09 |
| [Committing a merge of 1,024 tasks on 2,000 columns killed a small sequencer](merge-of-many-runs-held-their-footers.md) | stress/10 |
| [Loading a much altered table through Iceberg killed a small coordinator](iceberg-load-built-every-schema.md) | stress/11 |
| [Requests without a token wrote their own text to the log](bad-host-headers-flood-the-log.md) | stress/12 |
| [A handle that was made for another table was accepted](handle-of-another-table.md) | stress/13 |
| [A small follower died of its sequencer's tails](small-follower-held-a-large-tail.md) | stress/14 |
| [Thirty large schemas killed a small coordinator at every start](many-large-schemas-killed-every-start.md) | stress/15 |
| [A CREATE TABLE AS that failed stopped another of the same table](spark-failed-create-stops-its-twin.md) |  |
| [A CREATE TABLE AS without rows succeeded over another statement's rows](spark-create-without-rows-over-anothers.md) |  |
| [A CSV row that resembled the header was dropped](csv-row-like-header-dropped.md) |  |
| [A Delta catch-up committed a copy that vacuum had just deleted](import-committed-a-vacuumed-copy.md) |  |
| [A Delta catch-up was refused after delta-rs had added a column](catch-up-refused-reordered-columns.md) |  |
| [A Spark MERGE from its own target doubled or deleted appended rows](spark-merge-at-two-versions.md) |  |
| [A Spark upsert from a checkpoint of its target doubled appended keys](spark-upsert-missed-appended-rows.md) |  |
| [A binary literal was refused if a space followed it](binary-literal-before-a-space.md) |  |
| [A catch-up that replayed the whole Delta log added every file again](whole-replay-adds-every-file-again.md) |  |
| [A checkpoint that outlived a drop damaged the name's next table](checkpoint-that-outlives-a-drop.md) |  |
| [A chunked body that was cut after a chunk was committed as far as it came](cut-chunked-body-committed-a-part.md) |  |
| [A command that may not delete saw a version before coordinators served it](read-only-command-ahead-of-coordinators.md) |  |
| [A commit landed twice if its coordinator was paused after checking its age](forwarded-copy-outlived-its-key.md) |  |
| [A commit's found rows, and the tails that tasks stream, were not counted](found-rows-and-shared-tails-were-uncounted.md) |  |
| [A committed merge opened again after the upgrade from format 1](merge-reopened-after-the-upgrade.md) |  |
| [A coordinator did not start on a nearly full MinIO](no-start-on-a-full-minio.md) |  |
| [A coordinator that came back fetched far more slots than it had missed](returning-coordinator-read-too-much.md) |  |
| [A copy of a table that took the dropped table's place was `corrupt` until a restart](second-copy-of-a-dropped-table.md) |  |
| [A create failed if its object was deleted at once](create-fails-when-folder-goes.md) |  |
| [A create or drop that got `conflict` took effect through a late copy](refused-create-or-drop-landed-later.md) |  |
| [A damaged newest root was not replaced after a takeover](damaged-newest-root-not-replaced.md) |  |
| [A file that vacuum had deleted could be committed over a week later](deleted-file-committed-after-a-week.md) |  |
| [A follower took its own absence for the sequencer's](healthy-sequencer-deposed.md) |  |
| [A full store stayed full if most removed paths had no file](full-store-with-paths-that-have-no-file.md) |  |
| [A killed CREATE TABLE AS left an empty table that passed for done](spark-new-table-is-visible-before-its-rows.md) |  |
| [A landed commit was reported as unwritten if its repeat was cut off](cut-repeat-said-nothing-was-written.md) |  |
| [A line break in a column's name made a mapped table refuse Parquet input](line-break-name-refused-parquet-append.md) |  |
| [A long keyed restore on a busy table was redone until it was too old](restore-sent-back-until-too-old.md) |  |
| [A merge dropped the unknown fields of an array's elements](merge-drops-fields-in-arrays.md) |  |
| [A merge or delete deleted users' files under `_staging/`](sweep-deletes-files-under-staging.md) |  |
| [A new table's only column was taken for a title](only-column-taken-for-a-title.md) |  |
| [A quiet Java client waited 20 s at a frozen coordinator, though its other one was healthy](client-stranded-at-frozen-coordinator.md) |  |
| [A reader by position swapped columns if its catalog claimed the name mapping](iceberg-name-mapping-header.md) |  |
| [A requested checkpoint failed for a fault that was over](checkpoint-reported-an-older-failure.md) |  |
| [A root that carried its unfolded runs was passed over in a fall-back](root-with-inline-runs-was-passed-over.md) |  |
| [A slot that a file server took back could be served](slot-taken-back-by-file-server.md) |  |
| [A split stopped resuming after eight breaks](split-stopped-resuming.md) |  |
| [A spreadsheet's shortened numbers and counts of days were taken as they came](spreadsheet-numbers.md) |  |
| [A store on an SMB mount could serve an old version](smb-mount-hid-new-slots.md) |  |
| [A table whose store hung stalled every change feed](hung-table-stalled-all-feeds.md) |  |
| [A test assumed which bitmaps have a local copy](sliced-bitmaps-test.md) |  |
| [A thread that could not be started stopped a table](refused-thread-wedges-a-table.md) |  |
| [A worker with a bad setting abandoned other people's merges](sick-worker-abandons-merges.md) |  |
| [After a set-back, a longer retention revived versions that were gone](longer-retention-after-a-set-back.md) |  |
| [After a set-back, a restore made vacuumed files live](restore-after-a-set-back-revived-vacuumed-files.md) |  |
| [After the upgrade, a repeat was refused for its partition spelling](repeat-in-a-refused-spelling.md) |  |
| [An import or export could write under the Delta table's folder](import-and-export-wrote-under-the-source.md) |  |
| [An upload whose body was cut on its way was not repeated](cut-upload-was-not-repeated.md) |  |
| [Another thread could redirect a `readVersion` commit to the next table](read-version-reached-the-next-table.md) |  |
| [Appending a copy of a table's file can bring back a dropped column's values](copy-brings-back-a-dropped-column.md) |  |
| [Background work ended for good on an `Error`](error-ends-background-work.md) |  |
| [CREATE TABLE AS added its rows to those of a replacement](spark-new-table-mixed-with-a-replacement.md) |  |
| [Cleanup gave up the way around damage that nothing had read](cleanup-made-damage-permanent.md) |  |
| [Copying a table's own file with `append` moved values to another column](append-of-own-file-misplaces-columns.md) |  |
| [Engines missed each other's rows in a CHAR column](spark-char-columns-missed-rows.md) |  |
| [Every Parquet `append` listed all files of a table with a renamed column](parquet-append-listed-every-file.md) |  |
| [False decimal bounds confirmed a stored partition column](false-decimal-bounds-confirmed-a-partition.md) |  |
| [Files of a merge whose commit had expired stayed for good](files-of-an-expired-merge-leaked.md) |  |
| [Footer bounds were believed without column orders](bounds-without-column-orders.md) |  |
| [Four kinds of clean text file were refused](clean-text-files-refused.md) |  |
| [Iceberg plans of files with a floating-point partition column took minutes, or stayed `busy`](partition-pages-stalled-iceberg-plans.md) |  |
| [Iceberg showed later columns in versions far back](iceberg-old-versions-show-later-columns.md) |  |
| [In a versioned MinIO bucket, vacuum left a file's older version, which became readable again](versioned-vacuum-left-older-versions.md) |  |
| [In a versioned MinIO bucket, vacuum left files that it reported as deleted](versioned-vacuum-skipped-files.md) |  |
| [In a versioned bucket, vacuum made one listing for each absent path](versioned-vacuum-lists-each-absent-path.md) |  |
| [Losing both copies of a tombstone made every add `corrupt`](lost-tombstone-stopped-appends.md) |  |
| [Older versions held epochs that nothing counted](older-versions-held-uncounted-epochs.md) |  |
| [On a slow store with many busy tables, plans waited 20 s](slow-store-starves-plans.md) |  |
| [One bad path in a writer's note stopped the removal of orphans](noted-path-stopped-vacuum.md) |  |
| [One damaged claim made every append `corrupt`](damaged-claim-stopped-appends.md) |  |
| [One look at a table stopped a Spark session's appends for ever](spark-append-refused-on-suspicion.md) |  |
| [Readers were served a file whose partition column contradicts its committed value](stored-partition-column-contradicts.md) |  |
| [Refused uploads in parts were left in MinIO](refused-uploads-piled-up.md) |  |
| [Renewing a lease could deny a merge that was open](stale-not-found-for-a-lease.md) |  |
| [Requests that met a table's first create were told that its folder was removed](new-table-taken-for-removed.md) |  |
| [Restores held bitmaps that nothing counted](restores-held-uncounted-bitmaps.md) |  |
| [Slots without a version never made a checkpoint due](refusals-never-made-a-checkpoint-due.md) |  |
| [Some requests waited for a lock without a deadline](locks-without-deadlines.md) |  |
| [Spark overwrote columns that have one of its internal names](spark-overwrote-columns-with-its-own-names.md) |  |
| [Spark refused to overwrite a binary partition](spark-overwrite-of-a-binary-partition.md) |  |
| [Spark refused to overwrite a boolean partition, or one named in another letter case](spark-overwrite-of-a-boolean-partition.md) |  |
| [Spark skipped row groups of milliseconds by a rounded time](spark-rounded-times-to-skip-row-groups.md) |  |
| [Spark took a copy of a table for the table that it wrote to](spark-took-a-backup-for-its-target.md) |  |
| [Spark's guard on untraced rows missed reads, and a glance lifted it](spark-guard-missed-reads-and-ended-early.md) |  |
| [Spark's guard on untraced rows missed two more reads](spark-guard-missed-caches-and-batches.md) |  |
| [Tests that could fail on a slow machine](tests-that-depended-on-time.md) |  |
| [The copy of a file with a deletion vector inherited a false count](imported-copy-count.md) |  |
| [The documented token rotation made coordinators refuse each other](token-rotation-refused-writes.md) |  |
| [The end of a full checkpoint held up commits while it yielded to them](full-checkpoint-held-up-commits.md) |  |
| [The fault check let hangs, causeless failures and late expiry pass](checks-that-let-a-broken-promise-pass.md) |  |
| [The marker of a takeover that crashed stayed for good](markers-of-crashed-takeovers.md) |  |
| [The test of waiters that have gone timed out on a loaded machine](test-of-waiters-timed-out.md) |  |
| [The writes that waited for a takeover went on a few at a time](backlog-after-takeover.md) |  |
| [Threads that appended from one Spark checkpoint conflicted with each other](spark-threads-append-from-one-checkpoint.md) |  |
| [Tombstones took room by the square of the number of vacuums](tombstones-grew-quadratically.md) |  |
| [Two copies of a table on one coordinator shared cached answers](copies-of-a-table-shared-caches.md) |  |
| [Two repairs of a tombstone could delete both copies](two-repairs-deleted-both-copies.md) |  |
| [Under `query`'s marked header, `append` skipped rows of blank strings](marked-header-dropped-blank-rows.md) |  |
| [Under mapping by id, a dropped column could be read for a new one](reused-physical-name.md) |  |
| [Vacuum deleted a new file under a dead file's name](new-file-under-a-dead-name.md) |  |
| [Vacuum left dead files on a store that was copied in two passes](copied-dead-files-are-left.md) |  |
| [Vacuum left the versions of a dead file that a delete marker hid](hidden-versions-of-dead-files-stayed.md) |  |
| [Vacuum's look at each file's date starved its coordinator](vacuum-dates-starved-the-log.md) |  |
| [Workers missed the merges of a closed table](merges-of-a-closed-table.md) |  |
| [`bench job` could die while it pinned itself](bench-dies-pinning-itself.md) |  |
| [`history` silently left out retained versions whose slots were lost](history-left-out-lost-versions.md) |  |
| [`inspect` called the sound second copy of a tombstone damaged](inspect-called-a-copy-damaged.md) |  |
| [`query` could not read a partition whose year has a plus](year-with-a-plus.md) |  |
| [`table_exists` and `snapshots()` moved a loaded Iceberg table to another version, or table](iceberg-existence-check-moved-a-table.md) |  |
| [`verify` could write to the store](verify-could-write.md) |  |
| [`verify` passed a damaged second copy of a tombstone or claim](verify-passed-a-damaged-second-copy.md) |  |
| [`verify` said sound over lost slots within the retention](lost-first-slots-passed-for-expired.md) |  |
| [verify --data passed unreadable and falsely described files](verify-data-passes-bad-files.md) |  |
| [False null counts from Polars made values null](false-null-counts-from-polars.md) |  |
| [PyIceberg's `IS NULL` lost the rows of a categorical column](is-null-misses-categorical-rows.md) |  |
| [With a `keyRetention` under 2 s, a commit that was sent once landed twice](keys-forgotten-within-two-seconds.md) |  |
| [A line of spaces in a CSV file of one column became a row](line-of-spaces-became-a-null.md) |  |
| [Long admin tokens made every passed-on commit a takeover](long-admin-tokens-moved-tables.md) |  |
| [With a slow clock at the sequencer, one keyed drop dropped two tables](slow-sequencer-let-an-old-drop-land.md) |  |
| [A writer whose clock was a day slow had its new files vacuumed](slow-writer-lost-its-new-files.md) |  |
| [Upserts in Spark's `foreachBatch` were refused after any append](spark-batch-upserts-were-refused.md) |  |
| [Unpersisted frames filled Spark's driver](spark-cached-plans-filled-the-driver.md) |  |
| [A Spark statement that looked rows up in a checkpoint skipped an appended match](spark-guessed-absence-skipped-rows.md) |  |
| [A Spark statement from a checkpoint missed rows that its own job had just written](spark-moved-rewrite-missed-own-rows.md) |  |
| [A write without a key, sent once, landed twice](unkeyed-write-outlived-its-minted-key.md) |  |
| [A vacuum ended in `conflict` if its coordinator's clock was ahead](vacuum-ahead-of-its-sequencer.md) |  |
| [`saveAsTable` emptied every other partition in a session that overwrites dynamically](spark-dynamic-overwrite-emptied-other-partitions.md) |  |
| [`REPLACE WHERE` took rows outside its condition](spark-replace-where-took-other-rows.md) |  |
| [A checkpoint moved a version's splits](splits-moved-with-a-checkpoint.md) |  |
