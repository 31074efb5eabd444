# The full notes of the releases

Each is as it was written for its release, so a later one may have changed what it says. The [changelog](../CHANGELOG.md) has the upgrade steps that still hold.

## 0.5.0

Its upgrade steps are all in the changelog.

### What 0.5.0 added

- [`coordinator --proof witnesses`](../docs/witnesses.md) takes S3 off the path of reads. It is off by default, since it trusts clocks.
- [`import --from-parquet` and `--from-iceberg`](../docs/importing.md) adopt a folder of Parquet files or an Iceberg table where it lies. Every import ends by suggesting keys and upkeep.
- An import within S3 has the server make its copies, many at a time. Imports and exports keep a Delta table's comment.
- [Teams](../docs/teams.md): namespaces in the commands, Spark, Trino and the Iceberg catalog, `admin` tokens that are limited to some tables, and comments on tables and columns. Upgrade all coordinators before you use the last two.
- The status page searches all tables, puts the busiest first, adds up all coordinators' rates and lists workers.
- [Any Iceberg engine](../docs/manifests.md) can read, through real manifests: give the catalog `warehouse=manifests`. Upgrade all coordinators first.
- [`erase`](../docs/erasure.md) deletes rows and every copy of them, and `backup --drop-earlier` deletes earlier backups. Release 0.4.0 cannot read a table, or a backup, after either.
- Python [changes rows](../docs/python.md#changing-rows): `merge`, `update`, `delete` and `overwrite`, each one version and exactly once. Upgrade coordinators and workers first.
- Python lists and drops tables, and creates them from a DataFrame and with their settings. Its handles can be pickled, and `append(…).skipped` tells of a repeated epoch.
- A merge's commit takes `app` and `epoch`.
- Small changes by `merge`, `update` and `delete` are quicker.
- A large merge is quicker, and slows plans and commits less: on Linux its work runs at a lower priority. Several at once, or a slow one, [land as few runs](../docs/architecture.md#merges); the commit of one among several may wait some seconds for that.
- The release archive holds the Python package's wheel.
- [Metrics and alerts](../docs/operations.md#monitoring) tell of missing or busy workers, and of a vacuum that is behind. Only upgraded workers are counted.
- `query` [reads](../docs/rows.md#what-a-query-reads) only the needed row groups and columns, and uses keys in joins, also with local files. It writes Parquet (`--output`), and tells its bytes, its times and the terms that could not prune.
- In Spark, a join on a key column reads only the files that hold the small side's values.
- Python [reads](../docs/python.md#reading) only the needed row groups and columns, and takes them from the queries of Polars (`scan.to_polars()`) and DuckDB. A scan can name a `tag` or a `timestamp`.
- On S3, a table with few commits makes about 40% fewer billed requests. Below ten slots a second a slot is sent again only if it is slow, which adds about 17 ms to the median commit.
- When S3 answers `SlowDown`, a process eases off to the rate that it accepts, and reads no longer starve commits.
- Requests to S3 are spread over its addresses, and leave one that goes silent within about half a second.
- Conditions are parsed over ten times as fast. On S3, a small read that a request waits for is sent twice while such reads are few.
- On S3, an empty disk fills sooner, the first plan comes sooner, and most requests to the store take half the processor time. A large plan that runs alone uses every core.
- On S3, a busy log no longer holds back compaction and the filling of an empty disk. A coordinator of 1 GiB or more marks its heap less often.
- In format 5, a commit on S3 takes two round trips in place of three, and a lost last slot is repaired. One [record](../docs/protocols.md#tenures) ends all terms of a failed coordinator, and a table's takeover takes one write in place of five. Reads go on during a handover.
- On S3 the sequencer checks the store for its followers' reads, which halves a busy table's GETs. A proxy between coordinators should let `GET /internal/tables/{table}/proof` through.
- Spark has [dynamic partition overwrites and `replaceWhere`](../docs/spark.md#overwriting-a-part), whose condition may test any column.
- `export` names the settings that Spark needs to filter on -0.0 and on October 1582, and `import` the settings of Delta that it does not apply.
- An add may state its file's `crc32c`, as `append --register` and Iceberg's appends now do. Ledgerline's readers and `backup` test it.

### What 0.5.0 fixed

- PyIceberg's append to a table without `iceberg.appends=true` left files behind, and failed without naming that setting.
- A writer's SQL could make a worker open any local file, through `json_serialize_plan`, and show column names from it. Changes of rows now reach only their table's folder, and refuse that function, `current_setting` and `getvariable`.
- Listing the tables of a store on S3 no longer reads each one's record. Those that earlier releases wrote are read until a coordinator has listed them once.
- A large commit chased compactions, and could then stop all commits for seconds.
- A backlog of commits slowed the sequencer down further. It now waits at the other coordinators, which pass commits on in batches, and compact for it. Merges give way to it, and the Java client adds no copies to it.
- After a takeover of a busy table, commits could wait 10 s and more for checkpoints that were made twice.
- On Amazon's S3, coordinators no longer write ballast. A bucket policy that enforces conditional writes is named as the cause of its refusals.
- On S3, cleanup and `verify` could pass a damaged key index of which the local disk had a sound copy.
- A busy sequencer threw away the look-ups that other coordinators had done for it. `ledgerline_findings_used_total` and `ledgerline_findings_lost_total` count them.
- Under overload, commits queued at the sequencer until their clients had left. They now wait where they arrive, and are dropped there. The Java client sends no probes while it is idle, and no hedges to a coordinator that replies with `Ledgerline-Overloaded`.
- After a sequencer was killed, a follower could race with its heir and keep commits waiting for 3 s. After a hang of the store, new calls waited behind old ones.
- A slow store, SlowDown or a backlog made coordinators replace a working sequencer. The log now gives each takeover's reason.
- Imports left files without spares, or with an earlier file's copy. Following a compaction could empty a column, and a restore could bring back a lost imported file.
- Reads, exports and backups failed beside Delta's `VACUUM`.
- On S3, commits queued behind their own checks while the coordinator was busy.
- A merge of a wide table on S3 could take 15 s to commit, while its results were indexed.
- `backup --check` advised giving up a backup that still recovered.
- A checkpoint no longer moves a version's splits. Above 10,000 files, the halves of Spark's `randomSplit` could overlap.
- A commit was confirmed although `rsync --delete`, or a vacuum of format 1, had taken its file.
- A late copy of a refused commit, or of a merge's early commit, could land.
- A lost slot went unnoticed if the last one had been in flight together with it.
- A repeat could be acknowledged before the milestone that shows its loss was stored.
- A Spark overwrite removed later appends if its rows went through literals, or came from a moved copy beside a fresh read.
- Python confirmed an append whose large upload had failed, and called a sound file `corrupt`, after a cut reply of S3.
- Other engines missed `CHAR(n)` values that Spark had padded.
- `backup` copied one of Ledgerline's files that had been swapped for another.
- `merge --newest-by` dropped the fields that only a key's earlier partial updates gave.
- `append` and `merge` lost the columns that input keeps in its folders' names.
- `SHOW TABLES` and `information_schema` listed nothing in `query`.
- Vacuum leaves a new file under a dead name, also if another path was removed later.
- A coordinator whose clock disagrees with the store's answers `busy` to a read by time that it cannot decide.
- On MinIO without versioning, vacuum's and cleanup's deletes expire, so that a held-up one spares the tables of a store that was emptied. A store's first table takes 4 s to create, and a policy must allow presigned requests.
- On versioned MinIO, vacuum deletes files that listings leave out.
- Half a copy of an old command's import is not served.
- `verify` reports idempotency keys that were lost for good.
- An older Iceberg handle read a newer one's version, or table. Behind a proxy that drops cookies, a refreshed Java handle read its old version.
- Trino missed a `float`'s infinity in a list of doubles such as `(infinity(), 1e0)`.

## 0.4.0

This release only fixes bugs, and writes format 4.

### Upgrade steps

Stop all coordinators and workers, then start the new ones. Upgrade Spark's bundle with them, and the commands and clients afterwards, but before the next `import`, `export`, `backup`, `recover` or `verify --data`.
Tables and backups of formats 1 to 3 open in place. Once a table has been taken over, earlier releases refuse it. From format 1 or 2, also take the steps of the releases below.

#### Coordinators and stores

| Change | What to do |
| --- | --- |
| Off loopback, a coordinator does not start without TLS | Give `--tls-cert` and `--tls-key`, or `--plain-http` on a trusted network |
| A token file with a mistake still revokes the tokens that it lacks | Do not leave it empty or half written |
| A write is answered only once a milestone in the catalog covers it | On S3, expect three round trips for a commit in place of two, a further PUT for each slot, and a further GET for each check of a read or commit |
| In a bucket without versions, a path gets `conflict` for up to an hour after vacuum deleted its file | Use new names, or turn versioning on |
| On a directory, time before this release's first start, or while the machine is off, does not count towards retention | Allow room for that, or vacuum before you upgrade |
| A killed coordinator of format 3 leaves its milestones a moment behind | Stop it cleanly |
| Formats 1 and 2 did not record when they vacuumed a path | In a bucket without versions, reuse no vacuumed path within an hour of their last vacuum |
| Once a token has committed to a table, vacuum leaves removed paths under `_delta_log/`, and those that neither end in `.parquet` nor hold Parquet | Delete such files yourself, and let coordinators read data files |
| For a day after a copy has taken a table's folder, commits need their files | Store each file before its commit |
| A coordinator that cannot reach its store, while another can, answers `busy` to requests that have queued for half a second | Repeat them at another coordinator |
| Over HTTP/1.0, a long Arrow plan goes through the coordinator's disk | Have proxies use HTTP/1.1 |

#### Backup and recovery

| Change | What to do |
| --- | --- |
| `backup` no longer takes entries without their files unasked, and `recover` no such backup | Pass `--allow-missing` to both, as for a synthetic table |
| `recover --replace` from the copy that the table came from gets `conflict` once the table has had commits | Pass `--discard TABLE_ID`, which the message gives |
| `recover --replace` from the served store gets `conflict` if the table takes a commit meanwhile | Stop its writers first |
| `recover` refuses a log that is known to lack commits, and several fitting copies | Pass the `--version`, `--backup` or `--from` that the message offers |
| `backup --check` also reads the table's files, and exits with 1 for what it cannot mend | The new backup is made all the same. Read the message |
| An earlier release takes this one's backups for damaged | To go back, give its `recover` the `--version` of one of its own |
| A name's first table gets `NAME~<id>` if `STORE/NAME` holds another table or backups | Write to the table's `location` |
| A keyed drop or rename that got `not_found` keeps that answer | Give a new attempt a new key |

#### Requests and clients

| Change | What to do |
| --- | --- |
| A commit's `operation` decides nothing. History and the feed give its `kind`, `guarded` and `effect` | For pre- and postimages in the feed, an update of your own states an empty `mergeKey`. Upgrade Spark's connector and the command too, or their updates show as deletes and inserts |
| A table's `isolation=serializable` binds every write that changes rows after a read | Expect conflicts with appends in row commands too. `isolation=default` no longer weakens it |
| A key that came with no position and no `Ledgerline-Sent-Ms` is remembered for good, with its body | To make the same commit, restore or alteration again, use a new key |
| A keyed restore or alteration that got `not_found` or `bad_request` keeps that answer | Give a new attempt a new key |
| A merge's conflict is repeated, and a key opens one merge | To try anew, send a new `Idempotency-Key` |
| An epoch that a token of another name has used conflicts, instead of being skipped. A token without a name skips no named one's batch | Keep a token's `name=` when you rotate it, and give it one only between batches |
| `update` and `restore --timestamp` or `--tag` need a coordinator of 0.4.0 | Upgrade coordinators first |
| A key set that an earlier release made on a `float` or `double` column is refused | Finish merges that use one before upgrading, and send its keys again afterwards |
| Python refuses to write to S3 while `LEDGERLINE_S3_SSE` is set, which it used to ignore | Make that encryption the bucket's default, and unset the variable for Python |

#### Spark

| Change | What to do |
| --- | --- |
| Spark refuses a frame's `insertInto` on a temporary view, read options on a view, and `DELETE` through a view that filters or changes rows | Name the table, or use `writeTo` |
| A Spark application that has read or copied a table, also by time travel, a stream or a feed without a stated end, gets `conflict` if it overwrites it from files, another table or a frame of its own after another writer's commit. For a collected copy, its own commits count too | Read it again, or state `readVersion = none` |
| An epoch that was committed without a fingerprint matches only the fingerprint `none` | Upgrade the Spark connector with the coordinators. Let a stream of a release before 0.3 end its batch first |
| Spark's frames and caches end when a column is renamed, dropped or widened | Make them anew |
| Spark stores an existing `CHAR(n)` column without its padding | Run `UPDATE t SET c = c` in Spark once, so that other engines match its old values too |
| A commit that brings a removed file back stops a Spark stream | Set `skipChangeCommits` |
| Spark refuses to write text that is not UTF-8 | Use `decode` or `make_valid_utf8` |
| Spark refuses to write a map with a key twice | Set `spark.sql.mapKeyDedupPolicy = LAST_WIN` and write `map_from_entries(map_entries(m))` |
| Spark guards SQL variables and `observe()` of the target as it does collected rows | After the conflict, repeat the read, or state `readVersion` |
| The Java client's `FileChange.key()` gives paths | Take each path's only name for a top-level column |
| An overwrite that unites a few fresh rows of its target with files of unknown origin is guarded | If those files are unrelated, state `readVersion = none` |
| Spark refuses read options on the name of a `WITH` query | State them on the table |

#### Iceberg and Delta

| Change | What to do |
| --- | --- |
| A final refusal of an Iceberg append says "This request will never land", and allows no deletion. Java gets `IllegalArgumentException`, or `CommitStateUnknownException` for a conflict | Match the new sentence, and leave the files to vacuum |
| PyIceberg's append of an empty list or map of structs is refused, and so is its read of a null one | If none was null, set the snapshot property `ledgerline.no-null-lists=true`. Otherwise use Ledgerline's Python package |
| PyIceberg is refused a filter on an earlier snapshot by a name that meant another column then | Load `table@VERSION` |
| An Iceberg scan that names no snapshot is refused if its cookie was dropped | Have the proxy keep cookies and the path |
| Iceberg's Java client gets a token for each table that it loads | Have a gateway that checks bearer tokens pass on those that begin with `ledgerline-derived~` |
| Iceberg's manifests must be plain or deflated | Nothing, unless a writer forces another codec |
| A PyIceberg table whose loaded version has expired may fail to append, on a missing `versions-….avro` | Call `refresh()` first |
| PyIceberg's `scan().count()` is refused on a table with a null list of structs | Select another column: `scan(selected_fields=("id",)).count()` |
| A Java writer's second `commit()` of a landed append may get `CommitStateUnknownException` once another writer has committed | If it says that the append has landed, go on |
| A fixed `header.Cookie` in PyIceberg hides the catalog's cookies, so scans without a snapshot are refused | Remove it, or give each scan a snapshot id |
| PyIceberg is refused a negated comparison under `OR` if a file lacks that column, and a number that it would misjudge in a narrower file | Add `IS NOT NULL` or `IS NULL` as the refusal says, or filter after the scan |
| A renamed table's old name is not free while the table takes Iceberg's appends | Stop any Kafka Connect sink once its records have arrived, and set `iceberg.appends=false` on the renamed table until the name is taken |
| `recover --replace` of a sound table that takes Iceberg's appends gets `conflict` | Stop any sink, pass `--discard TABLE_ID`, and set the sink's offsets back |
| PyIceberg reads small files under a table's `_staging/` for some filters on floats | Let it read that folder |
| An import keeps a hard link to each data file, or a copy on S3 and across mounts | Run `import` once more for each imported table. It makes those even if it is then refused. Allow time and room for copies, or pass `--no-copies` and stop Delta's `VACUUM` |
| An export is closed to Polars or delta-rs where they would misread dropped fields, reused names, vectors or milliseconds. Some such logs need a reader that knows `variantShredding` | Follow the export's notice, which names the file to rewrite or the column to rename |
| An export refuses a decimal that was widened beyond its file's integer, and a file whose footer may hide a NaN, as pyarrow's do | Rewrite the named file |
| Polars and delta-rs's Arrow reader and writer refuse an export with a null partition | Give those rows a partition value, or read with Spark, Kernel or `QueryBuilder` |
| An Iceberg append of text that is not UTF-8 is refused | Convert the text |
| An import refuses a partition time that its zone repeats or skips, and an empty commit file | Rewrite the partition in Delta, or repair the log |
| An export with any deletion vector is closed to delta-rs, Polars and releases of Delta without `variantShredding` | Read it with Delta 4.4's Spark or Kernel, or rewrite the files with vectors first |

#### Commands and files

| Change | What to do |
| --- | --- |
| A CSV title that could be a row is refused | Add `--title-rows N` |
| A CSV row that is labelled as a total and holds a sum is refused, as is a last row of two or more sums under any label. `query` quotes such a row's label | Add `--total-rows skip` or `keep` |
| Compared with a `float`, `1e-1` means what `0.1` does. A number that no `double` can equal is refused | Write `::DOUBLE` after it |
| The row commands refuse a file that fails its page checksums, or one of Ledgerline's with another size than was committed | Put it back from a backup, or commit its true size |
| Another file in the place of one that this release wrote gets `corrupt` | After replacing a file, commit its path again with another size or `modificationTime` |
| A blank line at the end of a CSV file of one column is refused, since it may be a null | Add `--empty-rows skip` or `keep` |
| The commands compare a `float` with a whole or decimal column exactly | Cast the column to `FLOAT` to round it |
| `yy` reads only up to next year | Write `yy{2000}`, or another first year |
| `verify --data` gives a notice, and no failure, for a column in another letter case | Read the notices |
| A row command whose merge was abandoned exits with 3, not 2 | Adjust scripts that test for 2 |
| A `TIMESTAMP` literal with an offset is refused, and so is a quoted value that a comparison would change | Write `TIMESTAMPTZ`, or follow the message |
| `--newest-by` refuses text in a form that may not sort. An option's `__v` no longer means the column `v` | Add `--date-format`, or spell the column as the table does |

### Fixed

[The journal](bugs/README.md#fixed-with-format-4) has each bug. The worst were these:

- A request that landed twice could give two commits one version, or delete a live file. A lost last commit went unnoticed, and wrong clocks expired retained versions.
- `recover` dropped acknowledged commits or took the wrong source, and some backups succeeded without being recoverable.
- Writes that had landed were called unwritten, and refused merges and drops could land later. Iceberg's writers were told to delete committed files.
- In Spark, `DELETE` through a filtered view could empty the table, and stated guards were ignored. After a checkpoint, a repeated task could lose and double rows.
- A damaged local disk could spoil an acknowledged commit or an index.
- Commands dropped rows that looked like titles, and literals' offsets. `--newest-by` could keep the older row.
- After a column was renamed, dropped or widened, caches, key sets, old snapshots and exports gave wrong rows.
- Packing, large key sets and a damaged Iceberg manifest could end a coordinator.

## 0.3.0 with format 3 (70efe6d1)

This release writes format 3, and states its [fault model](../docs/promises.md#the-fault-model).

### Upgrade steps

Stop all coordinators and workers, then start the new ones. Upgrade Spark's bundle with them, and the commands and Java clients afterwards.
Tables of formats 1 and 2 open in place, and no run is rewritten. Once a table has been taken over, earlier releases refuse it.

#### Stores

| Change | What to do |
| --- | --- |
| `STORE/_catalog/` names each table's log, which lies at the table's `logLocation` | Give coordinators access to it, and copy it with a whole store. Programs that write runs use `logLocation` |
| Only a name's first table lies in `STORE/TABLE/`. Later and recovered ones lie in `STORE/TABLE~<id>/` | Take the folder from `location`, also in scripts that copy it: `STORE/TABLE/` may be an earlier table's. Let access policies for `TABLE/` cover `TABLE~*` |
| A dropped table's folder is neither cleaned up nor used again | Remove it when you no longer need it |
| A folder that is copied into a store is not served. One that is copied over a served table, or removed, stops that table with `corrupt` | Use [`backup` and `recover`](../docs/backup.md). `recover --from` also takes copies that were made by hand, and a bucket that was set back |
| The project's clients send back the [position](../docs/api.md#positions) that they have seen, and get `corrupt` if the log lacks it | Restart them after setting a table back by hand. Plain HTTP callers should send the position too; the time headers still work |
| An AWS profile whose credentials fail is no longer replaced by the machine's role | Remove those credentials from the profile |
| A process deletes at most 2,000 keys a second from a bucket, so that commits are not throttled | Allow vacuum nine minutes for a million files |
| A step of the clock under a running coordinator is ignored | If the new time is the right one and the store has no clock, restart the coordinator |
| Slots are written without a condition, and small ones twice where the store's times vary | Exempt `*/_ledgerline/*log/*` from a bucket policy that demands `If-None-Match`. Expect up to two thirds more PUTs |
| An older copy that is put back in place is not served, even after a restart | Run `recover TABLE --from STORE --replace` |
| Column indexes are stored beside their runs, at 30 to 70 bytes a row and column. Statistics take up to a tenth more | Allow for that in the store and, on S3, in `--spill-cap`. A read-only store gets no new indexes |
| Vacuum forgets a deleted path after a day. A later add that may be such a path must have its file, or it is a `conflict` | Store files before you commit them. To skip the look, or to commit paths without files, state `storedAfter` |
| Idle tables sleep, so their damage is found at their next request. Among over 100 tables, none is opened ahead of need | Run `verify` on tables that are seldom read |
| Coordinators read from each other's disks, and a new one warms up before it is ready | Reload `ops/alerts.yml`. Point load balancers at `/ready`, and wait for it between the machines of a rolling restart |

#### Requests and clients

| Change | What to do |
| --- | --- |
| `keys` in an add is read and believed, and a near miss such as `Keys` is refused | Rename a private field of that name |
| A plan's files are no longer in the order of paths within a run | Sort them if you need an order |
| A planned `DataFile.partitionValues()` is unmodifiable | Copy it to change it |
| `explain` counts `indexesUsed` by runs | Adjust what reads it |
| A lease can be of any background job's `kind` | Leave kinds that your program does not know |
| The Java and Python clients also use the store's other coordinators, unless they are behind a proxy | In Java, `discover(false)` keeps to the given URLs |
| Columns can be [renamed and dropped](../docs/altering.md) | Before you do that, make your own writers use physical names and state `schemaVersion`. Once a name is reused, adds without it are refused |
| The Iceberg catalog refuses a change that is no append with 400, not 403 | Adjust what reads the status |

#### Spark

The connector has one [rule for transactions](../docs/spark.md#transactions). Each new `conflict` commits nothing and names the way on.

| Change | What to do |
| --- | --- |
| A `MERGE`, `UPDATE` or `DELETE` from a checkpoint, cache or RDD of its target gets `conflict` if it would rewrite rows written since, unless it is a plain upsert | Read the table in the statement itself, or set `readVersion` to `none` to act on all present rows |
| An append of checkpointed rows that were chosen by what the target lacks, as by an outer join, gets `conflict` after any insert | Insert absent keys with `MERGE`, or in one `INSERT` |
| After a program has collected a table's rows, more statements from its own frames get `conflict`, and so can a literal `NOT IN` list | Repeat the read, or state the `readVersion` that the rows came from, or `none` if they are unrelated |
| A collected list stays guarded past a write and a repeated read, and against the program's own SQL changes | Retry the round after a `conflict`, or state `readVersion` |
| A stream whose checkpoint was set back fails. A set-back by one batch is seen once the stream has committed with this release | Start it with a new checkpoint, or restore the table to match |
| Unknown read options, and unknown `spark.ledgerline.*` settings, are refused | Remove them; they had no effect |

#### Commands and files

| Change | What to do |
| --- | --- |
| A CSV row without any value, such as `,,`, is refused, since it may be padding or a row of nulls | Add `--empty-rows skip` or `keep` |
| A repeat of the header that the columns could hold is refused | Add `--repeated-headers skip` for joined files |
| Between tabs or bars, a quoted cell whose lines could all be rows is refused, now also if it looks like a stack trace | Add `--quotes doubled` for one cell, or `--quotes none` for rows |
| UTF-16 and UTF-32 without a byte order mark are not guessed | Add `--encoding` |
| Parquet durations become seconds in a `decimal(28,9)`. Periods, intervals and extension types with parameters are refused | Add `--stored-types` to keep the bare numbers or bytes. Check existing columns of durations for mixed units |
| An unquoted column name with a dot is refused, and quotes are no longer part of a name | Write `'"a.b" long'` |
| A command that the store refuses for good exits with 7 (rights) or 2 (bucket, region), not 5 | Stop repeating it, and follow its message |
| `append` and `optimize` exit with 6, not 4, if a new file is gone after an unanswered attempt | Look at the history before you run it again |
| `optimize` exits with 4 if it packed nothing because other work held the files | Run it again later |
| Data files carry field ids, so `--register` refuses a file that was written for a table with other ids | `append` it |
| Iceberg's schema ids have changed | Call `refresh()` on loaded tables |
| `count(*)` in `query` and Spark believes `numRecords`, and does not notice a missing file | Use `verify --data` for that |
| `query` gives rows in any order unless it has `ORDER BY`, and reports the files that it read | Add `ORDER BY` if you page with `OFFSET` |
| Workers take the tasks of `merge` only from a command of their own release | Upgrade them together |
| Java: `Query.MAX_FILES` is gone. `TableInfo`, `TableDefinition`, `TableChange`, `CommitOptions`, `CommitInfo`, `MergeRequest`, `DataFile` and `RewriteReport` have more components, and `core.parquet` is the module `ledgerline-parquet` | Recompile |
| `check/run` and `peers/compare` lie under `verification/`, and the manual has new pages | Change the paths |
| `examples/python` is gone | Copies of it keep working. To move to the [package](../docs/python.md), replace `write_file` and `commit` with `table.append(rows)`, and `plan` with `table.scan(where)` |

### New

- [Key columns](../docs/keys.md): plans and merges read only the files that hold their keys, and merges of different keys do not conflict.
- Stored column indexes, and `indexColumns` to declare them. Existing tables gain them in the background.
- `statsColumns` names the statistics that a plan wants. The clients read [compact Arrow plans](../docs/api.md#compact-plans).
- [Upkeep](../docs/upkeep.md) that runs itself: workers pack and sort small files, and the table is vacuumed.
- [Conditional merges](../docs/rows.md#merge-and-delete), `--newest-by`, and `update`.
- [Changes of a table](../docs/altering.md) without rewriting files: rename, drop and widen columns, add nested fields, rename the table, and tag versions.
- [Deletion vectors](../docs/deletion-vectors.md), as a table setting. Upgrade all readers before you turn it on; others are refused.
- A [feed of changed rows](../docs/changed-rows.md) for any table, from the command line, Python and Spark.
- [Tokens](../docs/operations.md#security) that are limited to some tables or to appends, and named in the history.
- [Appends](../docs/iceberg.md#appending) from stock Kafka Connect, Flink, PyIceberg and Spark through the Iceberg catalog.
- A read-only [connector for Trino](../docs/trino.md) 483.
- Spark's `readStream`. Counts come from the log, `LIMIT` stops early, and `query` streams any number of files.
- Coordinators share their disks as one cache, and spread busy tables among them.
- `backup` and `recover`, on directories and S3, while the table is in use.
- A typed [Python package](../docs/python.md), `ledgerline`. It appends Arrow tables and DataFrames exactly once, and reads any version, the history and the changes.
- Spark's `serializable` and `readVersion`.
- Profiles of `aws sso login`, and server-side encryption with `LEDGERLINE_S3_SSE`.
- Table properties: `properties` in `PUT` and `PATCH`, and `--property` for `create` and `alter`.
- [Checksums and field ids](../docs/data-files.md) in every data file that Ledgerline writes.
- `append` and `merge` read Spark's CSV (`--quotes backslash`), epoch times (`--date-format epoch-millis` and others), times of day, and text in `.zst`, `.bz2`, `.xz` and `.deflate`.

### Fixed

- Restored, copied and reused folders lost commits and files. A held-up write could land twice, a lost tail went unnoticed, and a clock that was set ahead expired versions.
- Spark lost or doubled rows that it had read earlier, skipped rows under `<>`, and dropped a set-back stream's rows. `DELETE FROM t`, `_file` in a condition, `listTables()` and `ADD JAR` failed.
- CSV rows of nulls were skipped, stray quotes joined rows, and durations lost their unit.
- A merge that had landed was reported as abandoned, and a killed one left its source for good. `optimize` gave up after a lost race, and lost the order of arrival.
- The Iceberg catalog pruned nulls and NaN under `NOT`. Its plans opened every file.
- Large commits waited at a sequencer that had lost its store. `query` failed for another table's fault, and on a slow link. `verify` ran out of memory on a wide table.
- A repeated refusal did not give its reason. A write that had landed failed if it could not print its result. A successor that ended left checkpoints out.

## 0.3.0

This release only fixes bugs. journal/bugs
has each bug's cause and cost, and the faults that were not tried again. Several of the fixes below leave a narrower case open.

### Upgrade steps

The stored format stays 2: slots, roots and floors gain 17 bytes that 0.2.0 ignores. Upgrade all coordinators and workers first, and then the commands, Java clients and Spark, which
send parameters that earlier coordinators refuse. The Maven artifacts and the archive now carry the release's number; those of
0.2.0 were named 0.1.0. Run `mvn clean` once in an existing checkout.

#### The log and the cluster

- The calls between coordinators have changed. Stop them all before you start any. In a mixed cluster nothing is lost, but a coordinator answers `busy` to writes for tables that the other release sequences. Keep a copy of a store off the original's network while both run the old release.
- An `author`, `operation`, `app` or idempotency key with half a character (an unpaired surrogate) is now `bad_request`. Abandon any open merge that has one.
- A table whose log has a hole after its newest checkpoint now answers `corrupt` at every coordinator, and takes no write until the named slot is put back. So does one whose hole an earlier release filled with a fence, unless it has been checkpointed since.
- Coordinators of one store that refuse each other's admin token now take a quiet table from each other, with a warning in the log.
- On S3, a `--store` command that may not delete takes 1.2 s longer for each table.
- `history` answers `corrupt` for a page that reaches retained versions whose slots are lost.
- A table whose folder was copied or restored gets a sequencer, and so cleanup, with its first write or `checkpoint`, or else after a day. While a folder is seen to be arriving, its requests get `busy`.
- On S3 every commit takes a second round trip, a GET and a HEAD for each slot. In a directory each slot and each read costs a listing, about 5 ms.
- A sequencer whose last slot is gone refuses writes with `corrupt`, until the slot is back or the sequencer is restarted. A write gets `outcome_unknown` if the store fails just after its slot.
- An `admin` token of over 7,000 characters is refused. Replace it first.

#### Requests, keys and the Java client

- Each coordinator builds its column indexes again, once.
- A commit or restore that got `conflict` gets it again if it is sent with the same `Idempotency-Key`, conditions and numbers of adds and removes. Give it a new key to try it anew.
- Partition values are refused in spellings that readers take differently: `1.0` or `1e3` for a whole number, an offset in a `timestamp_ntz`, an offset after a time without seconds. Write the plain form; Java's `OffsetDateTime.toString()` leaves zero seconds out, and `Instant.toString()` does not.
- In a JSON body, `""` is no longer taken for an absent number or time, and `timestamp` must be ISO text.
- A condition with `//`, or with a cast that has a format or precision, is refused. Write comments with `--`.
- The Java client and the commands report a proxy's own status for a write, and after a lost or slow reply also a failing source, `bad_request`, `too_large` and `corrupt`, as `outcome_unknown`. Repeat with the key that it names.
- The Java client's `changes`, `follow` and `restore` stay with the table that it last saw, and `restore` refuses the options that it used to drop.
- A keyed write that is older than the table's `keyRetention` gets `outcome_unknown`, so an upload must finish within it.
- A commit that says `"dataChange":false` and ends no file counts as a change of data in conflicts.
- Plain HTTP callers should send `Ledgerline-Sent-Ms` with each keyed write. One that is dated further than `keyRetention` from the coordinator's clock gets `outcome_unknown`, and so does a create or drop that is older than the name's last 256 keys.
- A keyed create, or a keyed drop with `version`, that got `conflict` gets it again under that key, even after a drop. To try anew, use another key.
- A keyed create of a table that exists now writes a slot, so it gets `busy` or `outcome_unknown`, not `conflict`, while the log cannot be written.
- The Java client asks a coordinator's `/health` for the time before its first keyed write there. Let proxies pass that route on.

#### Backup, retention, vacuum and `verify`

- A period such as `1M` is refused. Write `1m` for a minute, or `30d` for a month.
- A dropped table's log is kept for its retention, and the log of a next table of that name at least as long. Delete the objects under `TABLE/_ledgerline/holds/` to free it earlier.
- Vacuum asks the store for each dead file's date, mostly by listings. A file that was stored or touched after its removal is left for a day, and then deleted unless it has been committed. It ends with `forbidden` if the store refuses to delete a file, after deleting the others.
- Run `ledgerline vacuum` once on each table, which gives its lasting claims a second copy.
- Back up the `root` of each imported table along with the store.
- Once vacuum has deleted a file, adding its path is a `conflict` unless a file is there again, so store the file before you commit it. The store keeps each deleted path twice, compressed, for good. Release 0.2 refuses such paths outright, and a vacuum by it can make that last, so vacuum only once all coordinators are upgraded.
- Lengthening the retention no longer brings back versions that had already expired.
- `verify` now exits with 1 on a damaged second copy (`…-copy`) of a tombstone or claim. Delete the object that it names, and run vacuum.
- In a versioned bucket, a restore gets `version_expired` if the table's folder lacks a file that it would bring back, unless the table keeps its live files elsewhere too. Put the file back, or restore another version. It costs one HEAD request for each such file.
- Stop writers too before a backup is put back.

#### Row commands

- Upgrade coordinators before commands and Java clients: `TableClient.actions` sends `end=true` to `GET T/commits/N`, which older coordinators refuse. Programs that read that route keep working; add `end=true` to get an `end` line.
- Arguments must be UTF-8. One with other bytes, or with U+FFFD, is refused.
- `--date-format`: `yy` reads 2000 to 2039 and refuses the rest. Write `yy{2000}` for the old meaning, or `yy{1950}`. Zone names with several meanings (`BST`, `CST`, `IST`, `PST` and all that rows.md does not list), skipped or repeated local times, and `hh` without `a` are refused: write offsets, and `HH`.
- Text files are now refused for: a row above the header that may be data (move the header up, or remove the title); the header again in another order, or another row that starts with a byte order mark (append the files separately); a row that equals the header but for letter case, spaces or underscores, and may be data (remove it, or give JSON); `--encoding` that contradicts a mark (leave it out); a cell between tabs or bars that seems to enclose rows (save with commas); anything after a gzip member that is neither another nor zeros up to the end; the JSON number `1.23457E+11` in an exact column (write it in full).
- A new table refuses a column that is named like a date and holds numbers such as `46357`. Save dates, or pass `--type`.
- A merge is refused if it would replace an array or map whose elements hold fields that the table lacks. Merge a null first to give them up.
- A merge key with a null inside a struct, array or map now inserts, as documented.
- Adding a path that is live under the other of an imported table's two folders is a `conflict`. Rename the file, or remove the live one in an earlier commit.
- `query` prints nested binary values as Base64 and nested NaN as `"NaN"`. CSV has `NaN` and `Infinity` for `nan` and `inf`.
- `AppendReport`'s fifth component is now `filesLacking`; `absentColumns()` remains, and includes columns that only some files lack.
- The files of an `append` or `optimize` that fails for another reason than a conflict stay until a vacuum a day later.
- `append` refuses to create a table from a CSV file whose first line may be either a title or the name of its only column. For a title, name a column with `--type`. For one column, quote the values or create the table first.
- `query --format csv` prints a row of only nulls with `""` in its first column that is not text, also for a lone null such as an empty `sum`. It also quotes blank strings, `;`, tabs and `|` in a single column, and the first field of a row that equals the header. Under a header without quotes, `append` takes such rows for data. Scripts that test for an empty line should use `--format json`.
- On a table with column mapping, `append` refuses a removed file of the table, or a copy of a live one, whose names would put values into other columns. Append the live file where it lies.
- `query --format csv` quotes the last name of the header if every column is text and a row is all null, and such a result of only text waits in the temporary folder until that row or its end. Parse the header as CSV.
- `append` refuses a blank line in a CSV file of one text column whose header alone is quoted, since that is how `query` prints a null. That includes bare numbers from pyarrow or R, if the table has the column as text. A repeated header is refused where every name needs quotes and the columns are text. Remove the line, or use JSON Lines.
- A file of tabs or bars is refused if the lines of a quoted cell would also be whole rows and nothing else shows that its writer quotes. Save it with commas.
- A CSV file of one column with a quoted header, one quoted value and a blank line is refused. Remove the blank line.

#### Spark

- Spark refuses a new `CHAR(n)` column. Use `STRING` or `VARCHAR(n)`. In an existing one, other engines see the padding: copy the rows to a new table with `rtrim`.
- Spark refuses to read a null in a `NOT NULL` column (remove that file and append its rows with a value), and to rewrite a table with a column `__row_operation`, `__row_id`, `__row_from_source` or `__row_from_target` (use the row commands).
- Spark refuses `Trigger.Continuous`. Use a trigger with micro-batches.
- Spark refuses an `UPDATE` whose correlated subquery may vary between runs (`LIMIT`, `first`, a window, a sum of floats, a UDF), or whose condition has a UDF beside a subquery. Use `MERGE`.
- Spark refuses to read an `INT96` timestamp that is finer than a microsecond, and one before 1900 in a legacy file from Spark before 3.2. Append those rows anew, and remove the file.
- Spark's rebase modes and `spark.sql.caseSensitive` no longer reach a table's files. Rewrite a file that is in the legacy calendar but does not say so.
- A Spark `MERGE` whose source is not a plain query of Ledgerline tables keeps the source's rows on the executors until it commits. Leave them disk for that.
- Spark sees the table of a `CREATE TABLE AS` only from its first commit, once the coordinators are upgraded. Such a table's id begins with `awaits-rows-`, so do not parse ids as UUIDs. Of two such statements that run at once, one fails, even with `IF NOT EXISTS`.
- A Spark overwrite, `MERGE`, `UPDATE` or `DELETE` from rows that can be traced to its own target through a checkpoint or an RDD now follows the conflict rules, and an overwrite from two versions of its target is refused. After a `conflict`, make the checkpoint anew. The same holds in the `foreachBatch` of a stream that is joined with its target: change the target with one `MERGE` for each batch.
- A Spark overwrite, `MERGE`, `UPDATE` or `DELETE` with a frame that the program made (`createDataFrame`, PySpark's `.rdd`) can get `conflict` if the application had read that table (`collect()`, `.rdd`, even `explain()` or `cache()`) and another writer has changed it since. Behind `.rdd`, its own statements count too. Repeat that read and make the frame anew, or run `REFRESH TABLE` and repeat if the rows are unrelated.
- A Spark append of rows that can be traced to its own target through a checkpoint, an RDD or a `foreachBatch` can get `conflict` from another application's merge or delete, or `version_expired` if the versions since its read have expired. Make the rows anew.
- A Spark `MERGE` with `WHEN NOT MATCHED BY SOURCE`, or an `UPDATE` or `DELETE` with `NOT IN` or `NOT EXISTS`, whose source is a checkpoint of its target, leaves alone what others have appended since. It gets `conflict` if its own application has appended too, or if its source is from two versions. Make the source anew. To remove such appends on purpose, use `VERSION AS OF`.
- Once others have appended since a checkpoint or cache of its target, Spark gets `conflict` for a `MERGE` from it that has both `WHEN NOT MATCHED BY SOURCE` and `INSERT`, and for a `MERGE`, `UPDATE` or `DELETE` whose source or subquery subtracts it from the table (`NOT IN`, `NOT EXISTS`, an anti join, `EXCEPT`). Make the checkpoint anew, or read the table itself.
- Once others have appended, Spark also gets `conflict` for a statement that finds what a checkpoint of its target lacks by an outer join with `IS NULL`, a count of 0, a lookup in `SET` or another table's keys. It used to change or delete their rows. Some harmless statements of those forms are refused too. Make the checkpoint anew, or read the table itself.

#### Delta Lake and Iceberg

- A column that is added to a table with column mapping is stored as `col-<uuid>`. A program that writes such a table's files itself takes the name from the field's `metadata`. A definition in which two siblings state one physical name, or two fields one id, is refused.
- A second `import` is refused if Delta has dropped a `NOT NULL`: import into a new table. The first catch-up after the upgrade replays the whole Delta log.
- An export with a space or a colon in a path has the writer feature `domainMetadata`, so that delta-rs reads it and does not write to it. `append` those files' rows anew before delta-rs takes over.
- The Iceberg catalog refuses more files: to Java clients, timestamps in milliseconds and text stored as binary; to PyIceberg, INT96 values outside 1677 to 2262; to both, a filter on byte decimals from Polars and unknown writers. An export reads every footer, and also refuses such decimals if their bounds are false, INT96 values outside that range and names in another letter case. `verify --data` lists these files. Copy their rows with `append`, and remove them.
- An export declares a `NOT NULL` column nullable unless every file's null count for it is 0.
- `verify --data` now also fails for a misspelled column, a false partition value, a null in a required column and a page that fails its checksum. Its JSON has `notices`.
- `header.Ledgerline-Name-Mapping=true` now only marks a client as Spark. Flink, with or without the mapping, fails on columns that it would misread by position, structs included. Copy out-of-order files with `append`, and read structs with Spark or PyIceberg. Spark with the header needs to read the table's `_ledgerline/iceberg/`.
- Iceberg scans that use a partition column are refused a file that holds another value in it than was committed. Copy the rows with `append`, and remove the file.
- Iceberg's Java clients must load their tables again after the upgrade. A scan fails with an unknown partition spec if the table was loaded from one release and planned by the other.
- A loaded Iceberg table is read at the version that was loaded. Call `refresh()` to see later commits.
- A stored partition column that neither its footer nor its pages can confirm (a `DELTA` encoding, Brotli, Hadoop's LZ4) is refused to PyIceberg, and closes an export to Polars. Copy the file's rows with `append`.
- The catalog refuses PyIceberg's `IS NULL` on a categorical column that is null throughout a row group, and any filter on a column whose footer falsely counts only nulls. An export refuses the latter file. Copy the rows with `append`.

#### Memory

- Below `--memory 512MiB` the heap is about 5% smaller, so that the process stays under its limit.

#### Outages

- A request that waits behind a slow commit of the same merge, or behind a repair, now gets `busy` after 10 s. One behind an earlier `verify` or full checkpoint gets it after a minute. Repeat it.
- `/health` stays 200 while the store fails for only some tables. Watch refusals and failed background work to notice those.
- On MinIO, set `MINIO_IDLE_TIMEOUT=1s` (stores).
- MinIO must be a release from 10 May 2024 on; the check at start refuses one that ignores the condition of a multipart upload. Grant `s3:AbortMultipartUpload` there, or refused uploads stay for a day.

#### Other

- A store on an SMB mount is refused until you write `0` to `/proc/fs/cifs/LookupCacheEnabled`. That cache could hide another machine's commit for a second.
- Format 1 kept no key of an alteration or of an abandoned merge. After the upgrade, such a key counts as new. So does that of a committed merge whose plan has been cleaned up, which takes a `retention` shorter than `keyRetention`.

### Finding data that was harmed

#### The log and the cluster

- Tables that were `corrupt` with "Spill-over slots in symbol table" or "far more than any object of its kind" open again as they are.
- If a coordinator ever ran on a copy of a store that could reach the original, its writes went to the original. Look for them in the original's `history`, and undo them with `restore`; a dropped table needs a backup.
- If a store ever lost a slot under running coordinators, `corrupt` with "was written after other contents" names a fence that took its place. The commits behind that fence were passed over. Restore the table from a backup.
- A table that was created after its dropped namesake's folder had been removed may be `corrupt` with slot 0 missing. Remove its `_ledgerline/`, create it again, and commit its files again.
- If a served table's folder was replaced by a backup, or copied in under its own name, restart the coordinators and run `verify`. It names a missing or foreign slot.

#### Requests, keys and the Java client

- Spark `DELETE`, `REPLACE WHERE` or overwrite with `IS NULL` or `IS DISTINCT FROM` on a partition column: look in `changes` for removed files of other partitions, and restore them within the retention.
- Java commits from Scala or Kotlin sources that threw a checked exception: compare `history`'s counts with what was meant.
- Partition values in the spellings above: `files TABLE` shows them; commit those files again with the plain form.
- A follower that skips `"dataChange":false`: earlier restores may have adds with that flag; go by the `commit` line's.
- Clients that stream a chunked body a line at a time: a connection that broke between chunks could commit the lines so far. Compare the counts in `history` with what was sent.

#### Backup, retention, vacuum and `verify`

- Run `ledgerline verify TABLE --data`. It now finds damaged slots and large commits that it used to miss, and lists live files that a vacuum deleted after the upgrade from format 1.
- A table that was `corrupt` after a versioned bucket was set back heals when it is read.
- In a versioned MinIO bucket, or behind a faulty proxy, vacuum may have left files that it reported as deleted. They are in the table's folder and in no retained version, and must be deleted by hand.
- `verify --data` names live files that are missing, such as one that vacuum deleted before its commit, or that a restore brought back after a set-back.
- `verify --data` names a committed file that vacuum had deleted, and `verify` a tombstone of which both copies are lost.
- In a versioned MinIO bucket, earlier vacuums may have left an older version of a dead file that had several. It only takes room. No command finds it: compare the table's folder with the files of its retained versions.
- If a backup was served beside its original on one coordinator, and merges with the same `Idempotency-Key` and request ran on both, one may have read at the other's version number. Check what the later one changed.
- After a restore in a bucket that had been set back, `verify --data` names live files that are missing.

#### Row commands

- `ledgerline verify T --data` lists live files that a row command deleted (behind a proxy, or under `_staging/`). Restore them from a backup, or `restore` the version before and repeat the command.
- For each `delete` with `COLUMNS(…)`, the whole row, or letters beyond ASCII, compare `FROM t AT (VERSION => N-1) EXCEPT ALL FROM t AT (VERSION => N)` with what was meant, within the retention.
- Keys doubled by a merge on a `float` key: `GROUP BY key HAVING count(*) > 1`. Headers stored as rows: `WHERE starts_with(first_column, chr(65279))`. Years a century late: `WHERE year(d) > 2039`.
- Rows dropped above a header or from a gzip file, and times read with `z` or `hh`, leave no trace: compare with the input, and append it again.
- An imported file that a new one replaced: `files --version` of the import lists it with a `root`, and the newest plan without.
- If you copied a file's rows with `append` on an imported table in which a renamed or dropped column's name was used again, the old values are now in the new column. Compare with the version before, and `restore` it or `merge` the right values.
- A table that was created from a CSV file of one column may have its first value as its column names. `describe` shows it; create the table again.
- Rows of null texts that `append` skipped were counted as empty rows in its output.
- A Parquet file that Polars wrote with `row_group_size` or `data_page_size` could have a column read as all null, by `append`, `merge`, `delete` and `query`. Compare `count(column)` with the input, and append it again. `verify --data` names registered ones. On an imported table, run `import --mend-statistics`.

#### Spark

- Spark `UPDATE`, `DELETE` or `MERGE` with a `LIMIT`, a sample or a changing source: look for doubled keys, and compare with the version before (`SELECT key FROM t VERSION AS OF n EXCEPT SELECT key FROM t`).
- A Spark `overwrite` from a checkpoint or an RDD: `history` shows the appends just before it, whose rows are in the version before it.
- After a Spark rewrite under `datetimeRebaseModeInRead=LEGACY`, compare dates before 1582 and timestamps before 1900 with the version before. After one of a foreign `INT96` file, the nanoseconds are only in the old file.
- `REPLACE WHERE` on a `CHAR` partition column, a continuous stream, and a `DELETE` that should have taken all rows left old or doubled rows. A table that `CREATE TABLE AS` made unreadable must be made again.
- If a Spark job overwrote a table with rows that it had collected from it, look in `history` for appends between its read and its `overwrite`. Their rows are still in the version before the overwrite.
- A table that a killed `CREATE TABLE AS` left before the upgrade is empty and at version 0. Drop it and run the job again.
- A Spark `mergeInto`, `MERGE WITH SCHEMA EVOLUTION`, or statement from a checkpoint or a cache, whose source read its own target while others appended: look for doubled keys, and compare with the version before it (`SELECT key FROM t VERSION AS OF n EXCEPT SELECT key FROM t`).
- A Spark overwrite from a copy of the same table, such as a backup, kept the rows that were appended after the copy. Run it again.

#### Delta Lake and Iceberg

- A column that was added under a renamed column's old name now shows the physical name `NAME_1`. Appended values reappear, but their files' statistics are false: `verify --data` names them, and `append --register` renews them. Values that `merge` set in it were lost: merge them again.
- Run `verify --data` on imported tables. If it finds false statistics, run the import with `--mend-statistics`. Deletes and merges since the import may have missed rows or doubled keys.
- A table that was imported in several runs and has no commits of its own: run the import once more. It follows a rollback of the Delta log, and names a dropped `NOT NULL`.
- Export again if Delta Lake has removed files from an earlier export: Spark may answer `MIN` and `MAX` there from loose bounds.

### Fixed

#### The log and the cluster

- A few thousand similar `app` names, or keys in `tags`, `metadata` or `work`, no longer overflow a decoder in coordinators or clients.
- No write is acknowledged that could not be read back, and one that cannot be encoded no longer stops its table.
- A coordinator on a copy of a store no longer writes to, or reads from, the original.
- A table is taken over even if another process answers at its dead sequencer's address.
- A lost slot or floor is no longer taken for the end of the log, and no fence goes into a hole.
- Coordinators notice that a dropped table's folder was removed. The next table of that name was `corrupt` after a restart.
- Stray files among the slots no longer fail a table, its cleanup or the list of tables.
- Checkpoints that were under way at a takeover are written afterwards, and a damaged newest root is replaced.
- A sequencer whose local disk fails is replaced, and no longer answers commits with `spill_cap_exceeded`.
- A command that may not delete no longer sees a version before coordinators do. A slot that a file server takes back is not served. Cleanup deletes the markers of crashed takeovers.
- A slot, root or floor that lands after a dropped table's folder was removed and its name used again does no harm to the new table.
- A follower on a directory sees a hole of any width at once.
- `history` leaves out no retained version silently.
- A folder whose log is copied into a served store before its checkpoints is not served or fenced while it grows.
- In a directory, a backup that is renamed into the place of a served or dropped table is noticed, even if it is made of hard links, and gets no root from a checkpoint that is under way.
- Cleanup's late deletes spare the next table in a removed folder, in directories, versioned buckets and stores that compare ETags.
- A sequencer looks for a successor after every slot. One that was deposed no longer acknowledges a commit in a removed folder, nor, with rare exceptions, in the place of a lost fence.
- A forwarded create whose refusal has been forgotten takes no effect.
- `inspect` reads the second copies of tombstones.
- Two copies of a table on one coordinator no longer share merge plans, Iceberg schemas and file checks, or the wake-ups of change feeds.
- Rotating the admin token as documented refuses no write: coordinators show each other up to four admin tokens.
- A table that is copied into a running store in name order, as by `rsync`, is not served until it is whole.
- After a restore in place, no sequencer or successor builds on the undone versions, unless a commit overlaps the restore.
- Long admin tokens no longer turn every passed-on commit into a takeover.

#### Requests, keys and the Java client

- A partition's index is never built with another table's type. Plans with `IS NULL` could list every file of a run.
- A chunked body that is cut off commits nothing, wherever the cut falls.
- A key gives one outcome: after a column was added, after cleanup, after a conflict, and past `keyRetention` where the copy states its age. A committed merge never looks abandoned, and a handle serves once and only its own table.
- A restore's adds are changes of data, and a restore takes a `version` condition. `alter` takes `--idempotency-key`.
- The Java client believes only a coordinator's whole answer, never takes a caller's exception for a broken connection, and resumes a split for as long as it gets further.
- A bad `version` or `timestamp` never reads the newest version, no part of a condition is dropped, and a binary literal with 0xFF finds its files.
- Commits with `readVersion`, splits over long paths and small commits with long partition values no longer run a coordinator out of memory.
- A keyed write of the Java client, the commands or Spark lands once however long it waits in a proxy or at a paused coordinator. So does a create or drop after 256 others.
- A late copy of a refused create or drop takes no effect.
- The Java client leaves a frozen coordinator for one that had been away and is back, and a corrupt table no longer keeps it from trusting a coordinator again.
- A keyed restore or large commit on a busy table is not begun again each time that older keys expire (never in a release).
- A client's fast clock hides no delay, and a held-up drop of a version that was yet to come stays refused.
- A write without a key, or any write with a `keyRetention` under 2 s, no longer lands twice after a takeover. Keys are kept 2 to 4 s longer.
- A sequencer's slow clock lets no old create or drop land again.

#### Backup, retention, vacuum and `verify`

- A versioned bucket restores to any point within the retention, also one just before a drop.
- Vacuum never deletes a path that the table knows, whoever claimed it. It goes on past files that cannot be deleted, checks every key of a batch delete, and does not report imported files as deleted.
- A coordinator that stood still no longer shortens the retention.
- `verify` reads past every cache, covers every slot, retained large commit and open merge, and writes nothing.
- Cleanup checks a checkpoint's runs before it gives up the log from which they could be rebuilt. A damaged claim is put back from a copy.
- The repeat of a reply that broke off on damage gets `corrupt` with the object's name.
- A full store with hundreds of tables can be freed as documented.
- Vacuum could delete a new file under a dead file's name, whose commit then succeeded.
- After a bucket was set back, a longer retention revived versions whose files were gone, made `verify` fail, and stopped cleanup.
- On a busy table, a full checkpoint shared runs with earlier ones.
- A full store could not be freed if most removed paths had no file.
- Files of a merge whose commit had expired were never deleted. A crowded coordinator closed tables with open merges. Renewing a lease could deny a merge that was just being opened.
- A Delta catch-up could commit a deletion vector's copy that vacuum had just deleted. It is now a `conflict`; run it again.
- In a versioned MinIO bucket, vacuum could leave a dead file's older version, which became readable again.
- `verify` passed a damaged second copy of a tombstone or claim. Vacuum now renews either copy that is lost or cut short.
- A restore in a versioned bucket that was set back no longer makes vacuumed files live.
- In a directory or a versioned bucket, vacuum deletes nothing in a folder that has replaced its table's.
- `append`, `optimize` and Spark commit no files that went with a directory over which a backup was renamed.
- A sequencer's slow clock no longer makes vacuum end in `conflict`, and a writer's slow clock no longer has its new files vacuumed.
- `verify --data` names the newest retained version that lacks a file (`olderVersions` in JSON; the status stays 0).
- A reply of JSON Lines that damage breaks off ends with an `error` line that names the object, and `files` then exits with `corrupt`.

#### Row commands

- The row commands delete a data file only on proof. A cut listing, a proxy's status, or lying under `_staging/` made them delete committed files.
- Every listing shows whether it is whole, also over HTTP/1.0 and with `Connection: close`.
- `merge` and `delete` decide each row once, and every rewrite checks its row counts. Conditions with `COLUMNS(…)` or the whole row, large `float` keys and nested keys with nulls changed the wrong rows.
- A locale that is not installed no longer changes arguments.
- `append` no longer loses rows above a header, in later gzip members or between stray quotes, stores byte order marks, or guesses zones, centuries and hours. It reports skipped titles, and columns that only some files lack.
- `query` reads `archive.t` as that table, prints nested values so that they can be appended again, filters columns with line breaks in their names, and names the cause of a late failure.
- A new file no longer replaces an imported one of the same name.
- A worker with a bad `LEDGERLINE_ROWS_MEMORY` no longer abandons merges.
- Creating an object in a directory no longer fails if another process deletes it at once.
- `append` reads a table's own file as the table does, by path or `s3://` URL, so copying its rows works with column mapping and without partition columns in the file.
- A new table's only column is not taken for a title.
- Rows of nulls, of empty strings or of the columns' names come back from `query --format csv`, with the exceptions in the known issues. `append` counts the empty rows and repeated headers that it skips.
- `--register` names a mapped column's stored name, and no longer says that the table lacks it.
- No row of `query`'s CSV is skipped by `append` into a table of the same types: it comes back, or is refused.
- A copy of a table's file in a subfolder no longer brings back a dropped column, and the search for originals is pruned.
- Polars' false null counts no longer make values read as null.
- Two stray quotes in the last column of a file of tabs no longer join rows, and a line of spaces in a one-column file no longer becomes a null.

#### Spark

- Spark's `MERGE`, `UPDATE` and `DELETE` act on one evaluation of their source. They could lose, double or miss rows, or fail with `INTERNAL_ERROR`.
- Spark tests each file's partition values before it removes it unread, also for `CHAR` columns and the missing days of 1582. A `DELETE` whose condition always holds deletes all rows.
- No Spark setting changes a value that is read or rewritten, and no timestamp is cut or converted by a guessed zone.
- `CREATE TABLE AS` takes no physical names from its sources. Spark uses cached frames of Ledgerline tables.
- Spark finds padded and unpadded values of a `CHAR` column alike, keeps a column `_tmp_metadata_row_index`, makes up no value for a null, and skips no row group by a rounded time. Its partition folders are escaped as `append` does it.
- A failed `CREATE TABLE AS` or `import` never drops a table that another writer has committed to. For that, `DELETE T?version=N` and `TableClient.dropAt` drop a table only at a given version.
- A `CREATE TABLE AS` conflicts with a replacement that overtakes it.
- The rerun of a killed Spark `CREATE TABLE IF NOT EXISTS … AS` fills the table, and one without rows no longer succeeds over another statement's.
- A Spark `MERGE`, `UPDATE`, `DELETE` or overwrite conflicts on what its source and subqueries read of its target, and an overwrite keeps later appends also if its rows can be traced through a checkpoint or an RDD. A `MERGE` in `foreachBatch` conflicts on what the stream read of its target.
- Spark refuses an overwrite, or a `MERGE` that updates or deletes, that would undo another writer's commit with rows that came back from the driver (also by `toLocalIterator`, from a checkpoint or a cache, or inside a `foreachBatch`) or through PySpark's `.rdd`, unless the program has read the table again before it made the frame. Of two applications that append a key which their checkpoints found absent, the second gets `conflict`, unless it has itself removed files since. Some stale rows still pass for new ones.
- Spark overwrites boolean and binary partitions, and takes `REPLACE WHERE` columns in any letter case.
- A Spark `UPDATE` or `DELETE` takes an aggregate that refers to the outer row by an inequality. For this the jar holds a session extension, which Spark loads by itself.
- A Spark `MERGE` whose source reads its own target no longer doubles or deletes rows that others append meanwhile (`mergeInto`, `WITH SCHEMA EVOLUTION`, `BY SOURCE` from a checkpoint).
- Spark tells a copy of a table, such as a backup, from the table itself.
- A Spark `CREATE TABLE AS` that fails leaves the table to another that is filling it.
- Spark keeps later appends when `NOT IN`, `NOT EXISTS`, an anti join or `EXCEPT` over a checkpoint of the target lies in a subquery or a `MERGE`'s source, and whatever the append's label.
- `mergeInto(…).withSchemaEvolution()` works from a frame of its target, and on a cached table. `spark.catalog.listTables("ledger")` works.

#### Delta Lake and Iceberg

- Two columns never share a name in the files, and a column that Delta dropped does not come back.
- The import leaves out or widens false null counts, rounded decimal bounds and old timestamp bounds. A catch-up follows a rolled-back log and a new retention, and passes over a checkpoint file that is cut short.
- delta-rs can remove exported files with punctuation in their paths. Exported bounds no longer give Spark a wrong `MIN` or `MAX`, or hide rows from Polars.
- The Iceberg catalog, the export and `verify --data` share one check, at every depth and any number of files. Timestamps in milliseconds, far INT96 timestamps, false decimal bounds, ids on list members, an empty selection and a float's infinity no longer give wrong rows.
- `verify --data` reads partition columns and page checksums.
- A Delta catch-up commits only the difference, and new statistics of a live file with `"dataChange":false`.
- Neither Iceberg clients nor Polars on an export get a file whose partition column contradicts its entry.
- Flink and Arrow readers no longer swap columns when their catalog claims the name mapping.
- An export keeps maximums only where the footer confirms the bounds that Spark answers `MIN` and `MAX` from.
- Through Iceberg, all 1,000 versions have their own columns, NaN partitions in Ledgerline's files can be read, and a loaded table reads neither later versions nor the next table of its name.
- PyIceberg is served INT96 timestamps without bounds, and Polars' decimals are exported, once their values have been read and found sound.
- A refused import creates no folder inside the Delta table's, and an export does not write there through a link.
- `table_exists`, `tableExists` and `snapshots()` leave a loaded Iceberg table at its version.
- A Delta catch-up matches columns by name, so it goes on after delta-rs has added a column to a partitioned table.
- A stored partition column is read where its footer cannot confirm the committed value, as for floating point and for decimals whose bounds may be false.
- An `INT96` page that is too large to check is refused for that, and not for its values.
- Polars' false null counts no longer hide rows from Iceberg filters, exports or imported tables, or get a sound null partition refused. PyIceberg's `IS NULL` loses no rows of a categorical column.

#### Memory

- Resident memory stays 3% under `--memory`, also when S3 falls silent under load.
- A small coordinator no longer runs out of memory on many alters of a large schema, on many large schemas (both also at every start), on a merge of 1,024 tasks on 2,000 columns, on a checkpoint with long statistics, on the tail of a larger sequencer, or on an Iceberg load of a much altered table.
- Commits that each fit under the spill cap get `busy`, not `spill_cap_exceeded`, when they do not fit together.
- Reads of older versions no longer fill the heap of a coordinator whose table has thousands of streaming writers.
- A large commit's found rows, and the unfolded commits that merge tasks and Iceberg pages stream, count against the memory limit.

#### Outages

- A store fault on one table no longer makes coordinators unhealthy or refuses other tables' commits, and health returns within seconds of the store.
- Slow or stalled uploads to one table no longer get another's large commits refused.
- A forwarded call that is lost on the way is given up after 5 s. Locks have deadlines, and a silent store no longer delays SIGTERM for each table.
- A read's deadline fits its size on a slow link, and a listing on a hung store fails in 7 s instead of 16.
- Background work survives an `Error`, and a thread that the system refuses no longer stops a table.
- Two coordinators suffice to replace a sequencer whose replies are lost, and a fault during a takeover no longer costs a second full wait.
- A forgotten merge expires however often its sequencer changes.
- Malformed requests no longer write their own text to the log. `bench job` no longer dies while it pins itself.
- Tables whose store hangs no longer stall other tables' change feeds, take all connections to the store, or turn `/health` to 503.
- Refusals and other entries without a version make a checkpoint due, so the replay at a start or takeover is bounded.
- On MinIO, a sequencer that freezes amid a slot's upload no longer stops its table for 30 s. A slot of over 12 KiB takes three requests there (22 ms in place of 7 on loopback).
- Writes that waited for a takeover go on together, and a successor that is cut off in turn is replaced within the 3 s.
- A follower that was paused or cut off no longer deposes a healthy sequencer, and a collection of up to 600 ms no longer costs a sequencer its term.
- Vacuum takes files' dates from listings, and a coordinator that comes back fetches what it missed once. A name that is often dropped and created again gets checkpoints.
- Idle workers find a merge in a table that their coordinator has closed, which it looks for at up to ten tables a second.
- A coordinator that is far behind goes on from the newest checkpoint, instead of fetching every slot that it missed.
- On a slow store, the logs of many busy tables no longer keep plans waiting until they get `busy`.

#### Other

- A binary literal such as `X'6162'` works anywhere in a condition.
- A keyed merge that was opened in format 1 and committed does not open again after the upgrade.
- A path in a writer's note that no commit could name no longer stops vacuum.
- `checkpoint` no longer fails for a store fault that hit earlier background work.
- A drop waits up to 5 s for the table's checkpoints and compactions, so that they do not damage the next table of that name after the folder is removed.

## 0.2.0

### Upgrade steps

#### The log and its clients

- The log's format is now version 2. Stop every coordinator and worker, upgrade them all, and start them again. Tables open as they are, with their history, keys, epochs and open merges. An older coordinator refuses a table from the first write on, so there is no way back but a backup.
- Upgrade coordinators before Java clients and Spark. The client now asks for a table's id before its first write.
- A Java client's commit with a `version` or `readVersion` gets `not_found` if the table was dropped and created again since that client last read it. Read again, then commit.
- A request that is queued for over half a second is dropped if its client has closed the connection, or only its sending side. Keep the connection open until the reply comes.
- In `core`, the packages `platform` and `scan` are now `runtime` and `plan`, and `Peers` is in `cluster`. Change your imports.
- In `core`, a `Table` stays with one table. After a drop, ask the `Ledger` for a new handle.
- A restore sets each streaming writer's epoch back to that version's, so an epoch that it undid is written if it is sent again. It also undoes the commits that land while it is worked out. Pause writers whose commits must survive it.
- A path stays refused if vacuum had to repeat its delete, and paths that vacuum refuses stay so after the table is dropped and created again. Give new files new names.
- In `core`, `Table.commitLines` returns a `CommitResult`. Call its `version()`.

#### Text files

- `01067` is refused in a column of numbers, and `+47` in one of whole numbers, also as a merge's key. Pass `--zero-padded` if they are numbers, or else keep them in a `string` column.
- `1.250` is no longer read as 1250 because another cell has a decimal comma. It is refused there, in a file with semicolons and no clear decimal point, and in a column of whole numbers. Pass `--decimal-comma` or the new `--decimal-point`.
- `3,125` is refused unless its own column has a clear decimal comma such as `12,5`, and so is `1.234.567`. Pass `--decimal-comma`.
- A JSON string with half of a character, such as `"\ud83d"`, is refused, where that became `?`. Remove the escape.
- `--null` also applies to a column's JSON strings. Append such files without it to keep the word.
- `--decimal-comma` no longer applies to JSON numbers. Put `3.125` in quotes if it means 3125.
- `1.23457E+11` and `12E3` are refused in whole and decimal columns, and so is a whole number that a `float` or `double` would change. Write the digits in full, in a column that holds them.
- In a new table, `12E3` is text, `+1.5` is a number, and `1.23457E+11` among whole numbers is refused. Types come from all text files of the command. `--type` overrides this.
- A table is not created from a column without values, or with only words such as `NA`, `[]` or `{}`, or with only amounts such as `$9.50` or `12 kg`. Pass `--type`, or create the table first.
- With `--date-format`, `1.12.2026` is read only if it fits that pattern, and a zone's name in the pattern is honoured. A pattern such as `dd/mm/yyyy` is refused; write `dd/MM/yyyy`.
- `merge` keeps the value of a field that a source row leaves out, also inside a struct. Write `null` to clear it. A row without its key, or a new row without a partition column, is refused. Upgrade workers before the command.

#### Parquet files and rewrites

- `append --register` refuses a file that has been removed from the table, since it could give its rows twice. Leave it out, or give it a new name if the table lacks its rows.
- `--register` could commit false statistics from some writers, such as older releases of Arrow. Run `ledgerline verify TABLE --data`, and register the files that it names again.
- A Parquet decimal of over 38 digits is read exactly or refused, where it passed through a `double`. Give a new table `--type` for it, and append again what was rounded.
- An `INT96` timestamp with nanoseconds is refused, where it was cut. Round such values to microseconds first.
- Dates before 1582 and timestamps before 1900 in Spark's legacy calendar are now converted. Such a timestamp is refused unless Spark 3.2 or later wrote it in UTC or at a fixed offset, and so is a date that only the Julian calendar has: have Spark write the file again with its rebase modes set to `CORRECTED`. Rows that were appended or rewritten from such files are still shifted, so load them again.
- `query`, `merge`, `delete` and `optimize` refuse a value in a data file that does not fit the table's type, where they rounded it or turned it into text. Remove the file that they name, and append a corrected copy.
- Java code that calls the constructor of `CommitOptions` must pass `refuseRemoved` too.

#### Spark and Iceberg clients

- Spark's `REPLACE TABLE`, and `saveAsTable` with `overwrite`, keep the table's definition and history, and are refused if they state other columns, partitioning or properties. To change those, write to a new table, or `DROP TABLE` first if the query does not read it.
- `MERGE WITH SCHEMA EVOLUTION` adds new columns, where it dropped them. It is refused if a source column has another type than the table's: cast it. Merge again what lost a column.
- A Spark write with an unknown option, such as `replaceWhere` or `partitionOverwriteMode=dynamic`, is refused. It was carried out without the option. Remove it, or use `writeTo(table).overwrite(condition)`.
- A stream's columns are matched by name. They were taken by position, whatever their types. Give them the table's names, and check the rows of any stream whose columns differed from its table's.
- Spark's `DELETE` and `REPLACE WHERE` could ignore one side of an `OR` whose other side named a partition. Run such a `DELETE` again. Such an overwrite is now refused.
- `ADD COLUMN … DEFAULT` is refused, since the default was ignored. Add the column without one.
- Spark refuses to rewrite a file that has values in a column which the table lacks. Add the column first.
- `INSERT INTO` a table from a query that reads it always commits with its read version, so a concurrent merge can make it fail with `conflict`. Run it again.
- Spark and Iceberg plans refuse a file that stores a column as another type. Iceberg plans also refuse old dates in Spark's legacy calendar, and filters on decimals from old Arrow. Copy the file's rows with `append`, and remove it.
- A PyIceberg plan is refused if a file lacks a partition column whose value PyIceberg would get wrong. The message gives the remedy.
- If you copied `examples/python/shipments.py`, copy its `statistics` again, and commit anew the files that hold a NaN. Their maximum hid it.

#### Delta Lake and statistics

- Statistics that contradict each other, and a minimum of NaN, now count
  as missing, so plans hold files that they used to leave out. This applies to stored tables too. In their runs, the first
  plan on a column reads that column's statistics to find such files. Run `ledgerline checkpoint TABLE --full` once to
  spare a large table that cost.
- `import` refuses a timestamp partition value without an offset, which it took as UTC. Pass `--writer-time-zone`. If a
  table with such values was written in another zone and is already imported, import it again into a new table.
- `import` refuses a column with a collation, a `CHAR(n)` column and a table that redirects its writers. The
  remedies are applied in Delta Lake.
- `export` writes a classic checkpoint, which delta-rs and Polars read, in place of a V2 checkpoint with sidecars. It turns
  column mapping on only where files name a column differently, or where Polars would take a wrong partition value from a path. Export again to get such a log.
- `export` refuses a file that Delta Lake's readers may misread, such as one with old dates in Spark's legacy calendar. Copy its rows with `append`, and remove it.

#### Limits

- Adding columns is refused with `too_large` if the schema would pass 2 MiB as JSON, or 100,000 names, values and brackets. Shorten their metadata. Stored tables open whatever their size.
- A client that closes its sending side during `changes?wait=` gets `bad_request`. Keep the connection open until the reply.
- `splits` gives fewer, larger splits than were asked for if their paths would not fit in memory. Raise `--memory` for more.
- When not all tables fit in memory, `/metrics` has series only for the open ones. Raise `--memory` to watch them all.

#### Stores

- Cleanup keeps every root of the retained versions instead of every tenth, so an older version replays one `checkpointInterval` of commits at most, instead of ten. Allow for one root, of 70 to 200 KB at 60M files, in every checkpoint.
- In a versioned bucket, cleanup and vacuum now delete the versions too. Grant `s3:ListBucketVersions` and `s3:DeleteObjectVersion`, or the store is refused. So is a bucket
  with a default Object Lock retention. Versions that earlier releases left behind stay until a lifecycle rule expires them.
- A store on which two racing creates both succeed is refused, also by `checkpoint --store`, `synth` and workers.
- Coordinators keep three objects named `.ledgerline-ballast…` at the store's root, which make room on a full store.

### Fixed

- A coordinator no longer runs out of memory on many tables, on open merges with long conditions, or on readers of files with long statistics or partition values.
- Writers of very wide files no longer wait a minute for each other's memory.
- Clients that disconnect while they wait for changes give up their places, and a commit that wakes hundreds of waiters no longer has some refused.
- `optimize`, `merge` and `delete` keep the columns and nested fields that a file has and its table does not have yet.
- Spark's `CREATE OR REPLACE TABLE` no longer drops the table first. An overwrite from the table itself no longer doubles or loses a concurrent append.
- PyIceberg reads with default settings, including structs and null partitions. Iceberg plans give the footer's record count for a file without `numRecords`.
- A repeated or late create, drop, alteration or opening of a merge takes effect once. It could bring back a dropped table or an ended merge, or reach the next table of that name.
- The row commands, `restore`, `changes` and `verify --data` get `not_found` if their table is dropped and created again while they run. They could write to the new table, or read it.
- `append`, `optimize` and Spark keep their files if a skip or a refusal follows a lost reply. A writer that was paused for longer than `keyRetention` could delete files that it had committed.
- A reply's `Ledgerline-Table-Id` is always that of the table which answered, and a broken plan never resumes on another table.
- A task's result, a create, an opening or an interrupted commit that may have been written gets `outcome_unknown` or its answer, never `busy`.
- Every PUT carries a checksum. Commands wait out two minutes of throttling, and a few late requests cause no takeover.
- A coordinator starts on a full store, serves reads, and can vacuum it. A deleted newest root is written again.
- A restore that races commits leaves exactly its version's files, and succeeds on a busy table. `restore` and its reply name the added columns that stay.
- A corrected epoch is written after a restore. A skipped one says so in the reply, in `commitForResult`, in `append` and in Spark's log.
- A delete that the store held up can no longer take a file that was committed again.
- A coordinator with a wrong clock no longer vacuums, expires versions or keys, or abandons merges early.
- `inspect` no longer calls the files in `_ledgerline/iceberg/` damaged.

### Added

- A coordinator keeps answering under overload, and the Java client limits its repeats there. The header `Ledgerline-Timeout-Ms` and the metric `ledgerline_lane_overloaded` are new.
- `verify --data` checks the data files. Without it, `verify` says that it checked the log alone.
- A commit with `refuseRemoved=true` cannot bring back a removed path.
- A request says where its time went: in a `Server-Timing` header, in the metric `ledgerline_request_phase_seconds`, and in the log if it was slow. The Java client passes it to `onReply`.
- `bench` runs the main job on a distant or a narrow store (`--profile`), with faults (`--fault`), under overload (`--overload`) and on another build's coordinators (`--launcher`). Its report breaks the slowest requests down, and its targets are now fixed for each store.
### Faster

- A merge's results are looked up as they come in. On a distant store, the commit of 2M removes and 2M adds takes under a second instead of 5.6 s.
- On S3, a read no longer waits for the log's writes, and a small plan is computed while it is proven current. That costs one to three small GETs for each read, and at most about 120 a second for each table and coordinator.
- Up to eight slots are written at once, and a late one is sent twice. A busy table takes up to three times as many PUTs.
- A waiting commit holds no thread, and coordinators work out new bitmaps of dead rows instead of fetching them.

## Released as f3ecdf3

The stored format is unchanged, and coordinators can be upgraded one at a time.

### Upgrade steps

- Each coordinator builds its column indexes again, once, in `ledgerline-indexes/` under `--local-dir`. On S3 it also copies the live runs' paths to `ledgerline-paths/`.
  Let it get warm before you upgrade the next. If `ledgerline-files/` is a link or a mount, give the two new folders room as well.
  If you go back to 66d9283, delete them, since it neither uses nor counts them.
- A proxy between coordinators must let `GET /internal/tables/{table}/slots` through.
- Load `ops/alerts.yml` again, for `LedgerlineLocalDiskTight`.
- An Iceberg plan is refused if a reader that goes by position would misread one of its files. Spark 4.1 with default settings is still served. Give any other client that applies the name mapping, such as Spark with `spark.sql.caseSensitive`, the catalog property `header.Ledgerline-Name-Mapping=true`.
- For such files, Spark's executors must be able to read the table's `_ledgerline/iceberg/`, even if it was imported. Until all coordinators are upgraded, an Iceberg query on them may fail.
  Without that header, Spark's `count(*)` opens them, and Flink SQL cannot time travel on them.
- A coordinator holds a limited number of requests at once, and answers `busy` beyond that. Clients that wait for changes count: about 1,100 fit in 256 MiB, and 6,700 in 1 GiB; on S3, 870 and 6,000.
- On S3, with `--memory` of 512 MiB or more, the heap is 24 MiB smaller, to leave room for more waiting commits.

### Fixed

- If a table was dropped and created again during a checkpoint, the new one could lose idempotency keys, and so apply a repeated commit twice.
- Large merges slow a table that takes 500 commits a second far less. Paths are looked up on the coordinator that receives a commit, and checkpoints that are due together are written together.
- A bitmap of dead rows is fetched once, and read in slices if it does not fit in the cache. A busy coordinator could fetch it for every commit and plan, and fill the store's network.
- A coordinator of 256 MiB no longer runs out of memory when it opens a table of hundreds of millions of files with dead rows.
- The Java client keeps off a busy sequencer, and a quiet one leaves a frozen coordinator between two commits. It hedges reads sooner, and few requests in an overload.
- A burst of small commits waits instead of getting `busy`, and a greedy client no longer has others' commits refused. A waiting request takes 8 KB of heap instead of 20.
- A slow table no longer holds up the checkpoints, following and takeover of the others.
- On S3, followers ask the sequencer for new slots, and none reads the absent slot that held up commits on a MinIO cluster. That takes effect once all coordinators are upgraded.
- Commits resume sooner after a takeover, and a coordinator that goes mute as it takes over is replaced while its log still moves.
- Reads of older versions have bounded memory together, and mostly skip the search of the log.
- A request to S3 that times out while it connects is tried again, where it gave `internal`.
- Below 512 MiB on x86, threads touch less of their stacks. A coordinator of 256 MiB could pass that by 5 MiB after minutes of faults.
- The Java client no longer cuts off a reply that has arrived when its own process is short of processor time.
- Idle workers no longer load the sequencer while a merge is open.
- On S3, a coordinator's paths survive a restart, and its local disk needs about 100 bytes a stored row with four indexes. `ledgerline_table_cold_rows` says when it is warm.
- Coordinators fetch and index a compaction's output before it is adopted, so their plans no longer stall on it. Up to eight large compactions go to workers at once.
- Iceberg's generic, Arrow and Flink readers no longer misread files without field ids: columns out of order or after a gap, structs, and column mapping. They fail instead.
- `vacuum` deletes the files of a Spark task or driver that was killed, and goes on past a data folder that is a symbolic link.
- Spark's connector stores partition columns in its files, so that `IcebergGenerics` can read the columns after them.
- A merge that is open for longer than the table's retention no longer fails `optimize`, its own workers or the cleanup of later merges with `version_expired`.
- A coordinator that stopped as a valid request arrived could answer `bad_request`, which clients do not repeat.
- `append --epoch` could exit with "nothing was written" after its commit, if the read that follows it failed. It now gives `outcome_unknown`.
- The indexes of retired runs could keep those of live ones off a full local disk for five minutes or more, such as after `checkpoint --full`.
- Repeats of `checkpoint --full` or `verify` that arrive while one runs share a single further pass.
- `inspect` takes a part's number with leading zeros.

### Added

- The metrics `ledgerline_disk_held_bytes` and `ledgerline_table_cold_rows`, the lane `followers`, and the alert `LedgerlineLocalDiskTight`.
- The reply header `Ledgerline-Sequencing`, by which clients can spare a busy sequencer.
- Each folder of the local directory may be a link or a mount.
- `check/run --upgrade-from` checks a rolling upgrade. The check also damages local disks, and pauses two coordinators at once.

### Faster

- Small plans on S3: new small runs come in one round, and pages that miss the page cache are read side by side.
- The commit of a large merge, above all beside other merges or a busy log.
- Commits to a table of hundreds of millions of files with random paths, about twice.
- `synth` on S3.

### Benchmarks

- `bench drive --after` continues a run, and `bench rewind` undoes runs in the store. `bench clock` gives shards one clock.
- `bench report` gives waits by window, the store's round trip, and the time from a fault until the targets are met. It knows the versions of commits that gave up, and fails a run whose commits nobody read back.
- Above 60M files, `synth`'s files cover less time and the load's ranges are narrower, so that small plans stay small. Older tables still work.
- "The last hour" and "minutes" follow the newest commits in shards that only plan, too.

## Released as 66d9283

The stored format is unchanged, and coordinators can be upgraded one at a time.

### Upgrade steps

- Each coordinator builds its column indexes again, once. Let it finish before you upgrade the next.
- The Iceberg catalog reads the footers of the files that it plans. Give coordinators read access to an imported table's `root`.
- A period in JSON must be text. Replace `"retention":7`, which meant seven seconds, with `"P7D"` or whatever was meant.
- A column that is added must be nullable.
- Delta tables with a commit coordinator are refused, since their log may lack the newest commits.
- `append --register` could record wrong bounds for `INT96` timestamps. Register such files again.
- Spark wrote very old dates wrongly if the session's rebase mode was `LEGACY`. Write those rows again.
- `MergeClient.taskBytes` and `MergeInfo.ABANDONED`, which no page described, are gone.

### Fixed

- An Iceberg plan is refused, with the file and column, if a file's field ids or letter case would make clients misread it.
- The client reports a 401 or 403 after a lost reply as `outcome_unknown`. Before, `append` could delete files that it had committed.
- `query` no longer loses rows of files from other writers whose bounds on `INT96` or text are in another order.
- Delta import uses column mapping only where the table's protocol has it.
- An S3 reply that is no listing is retried instead of being taken for an empty one. So are throttling and a cancelled wait for a connection.
- Vacuum goes on past a path that the store cannot hold, and never deletes under `_ledgerline/` in any letter case.
- Opening a merge honours `Idempotency-Key`, so a lost reply leaves no second merge open.
- `merge --workers-only` fails with the cause when a task keeps failing.
- A coordinator whose network has been mended seldom deposes a healthy sequencer.
- `GET /v1/tables` works while one table is damaged. `verify` also checks older checkpoints.
- SQL keywords can name columns without quotes, except `and`, `or`, `not`, `null`, `true` and `false`.
- `verify` stays within `--memory`, and waiting requests take less of a small coordinator's.
- Idle clients no longer keep an overloaded cluster overloaded with their probes.
- Reading ahead on S3 no longer fills the local disk, and a disk that fills below the cap evicts old cache files.
- `mvn install` works, the checkpoint alert can fire, and systemd keeps restarting through an outage.

### Added

- `vacuum` deletes the files of an `append` or `optimize` that was killed, once they are a day old.
- Periods in weeks, and completion of file names.
- `Actions.jsonLines(Iterable<byte[]>)` in the Java client.
- `bench routes`, `bench grow`, `bench report --clock-skew`, and more shapes of table for `synth`.
- `check/run` covers real rows, S3 (`--minio`) and partitions (`--partitions`).

### Faster

- A coordinator with an empty local disk catches up sooner. Plans wait for an index for up to 20 s before they get `busy`,
  and a full disk keeps the indexes that are in use.
- Plans on S3 with a cold disk or a busy log, plans with statistics on wide tables, and large plans.
- Commits of random paths, merges, full checkpoints, restore, vacuum, `verify`, `append --register` and export.

## 0.1.0

The first release.

- Coordinators with a fixed memory budget, over a directory or S3. Any number may share a store.
- Commits with idempotency keys, exact versions and read versions. Merges cut into tasks for workers.
- Scan plans as JSON Lines or Arrow, at any retained version, whole or in splits. Columns are indexed on first use.
- History, a feed of changes, restore of an earlier version, and added columns.
- Incremental and full checkpoints, compaction, cleanup and vacuum. `verify` and `inspect` for what is stored.
- A command line, with `append`, `query`, `merge`, `delete` and `optimize` over Parquet files.
- A Java client, a Spark 4.1 connector and a read-only Iceberg REST catalog.
- Import from and export to Delta Lake.
- Tokens, TLS, Prometheus metrics with alert rules, a status page and systemd units.
- A release archive and shell completion.
- Synthetic tables, benchmarks that check every answer, and a check of the promises under faults.
- Stored format 1, which every later release will read.
