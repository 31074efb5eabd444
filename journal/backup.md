# Backup and recovery

## The problem

A backup was a copy of a folder, and a restore put it back. Four of the known losses came from that: a half copy was served, a folder that was restored in place
served undone versions, a writer was confirmed without its files, and a bucket that was set back planned files that vacuum had taken. On S3 there was no way at all
to copy a table in use. The fixes guessed from inodes and dates. With [the catalog](catalog.md), a copy can instead be checked first and named last.

## Who copies

| option | verdict |
| --- | --- |
| A coordinator, given the target | An `admin` token could then read and write any place that the coordinator can, and terabytes would pass through its 1 GiB |
| The command, by plans and commits as JSON | Needs no knowledge of the format, but parses and sorts all 60M entries again, and cannot carry keys |
| **The command, from store to store** | Runs are copied as they are. Coordinators pin, choose a folder and publish it, and take no path from the caller |

## What counts as new

| option | verdict |
| --- | --- |
| Same path, size and `modificationTime` | Wrong. The time is optional and the writer's own, so a path that is added again can have the very same entry |
| The store's date of the file too | S3 tells whole seconds and `cp -p` keeps dates, and it costs a request for each file |
| The commits since the last backup | They have expired just when vacuum has freed a path |
| Names made of the content's hash | Every file is read at every backup, and no person can browse the result |
| **The run that holds the entry, and else the content** | A run never changes, so its id and a path name one entry for good. An entry in another run is compared by CRC32C |

The price is that a file is read once more, though not written, if compaction has moved its entry since the last backup. After `checkpoint --full` that is every file:
2.4 s instead of 1.6 s for 100,000 cached files, and the whole table's bytes on S3. A checksum in the entry would end that.

The index of copies is made of ordinary runs, so it is merged with the entries in one pass. It is saved every second at first, and later every minute. A backup
that was killed after 5 s had saved 8,192 of 100,000 files, and the repeat copied the rest.

Nothing in a backup's folder is deleted. Pruning would have to be safe against a paused backup that still means to name a file, and against a recovery that is reading
it, with no log there to order them. Keeping all makes every overlap harmless, and gives `--version` for free.

A repeat that trusted its index would report success on a backup that has lost files. Looking for every copy is 60M requests. So it looks for 10,000, which is all of a
small table, and for the rest if one is gone.

## The pin

An open merge already keeps its version, and was the first thought. But it plans all files, lives for an hour after its process, and shows in `merges`. A pin is two
entries, and shares one method with merges, `oldestHeldVersion`. The sequencer drops one that is not renewed for a minute. That time is only about thrift: the backup asks the log
for its pin before it saves the index and before the manifest. Asking only before the manifest is not enough, since the next backup believes the index.

## A new id

A recovered table could keep its id, so that readers carry on. But a writer holds the id and the old folder, a reader holds the old `location` while it plans, and a stream holds a version of
another history. Each would need a check of its own. With a new id, all of them meet the refusal that a drop already has.

Its first version adds every file. A client that follows commits by number alone would take those for new rows, so one version is always skipped, and it gets 410 instead.

The new log must begin above the old one's end, which moves until the seal. So the seal is conditional on a highest version. If the table has passed that, the new log gets one more slot
that skips further, by 256 and then fourfold. That slot is safe only because the old table has already passed the bound of every earlier attempt. With a writer at
about 40 commits a second, the table went from version 102 to 355.

The entries are rewritten, not copied: their names must carry slots of the new log, dead rows cannot be part of a commit, and imported files become the table's own.

## Where a copy lies

| option | verdict |
| --- | --- |
| A random folder for each attempt | A failed attempt's copies are found only through the index, and a replacement only by later manifests |
| Deleting a damaged copy and storing it again | A delete that lands late takes the replacement |
| A folder for each checksum | A directory for each file, and large files are read twice |
| **The first numbered folder that lacks the path** | One more request for each new file. An attempt finds what others left, and a reader finds a replacement |

## A repeat or a new recovery

The same command line may be a repeat after a kill, or a second rollback. A note that the first run finished cannot decide it alone, since a kill can follow the note. So a table
that has had commits since it came from the same copy is ended only by `--discard` with its id, which is itself safe to repeat. The note, `unreported`, covers a repeat that finds a newer backup.

A copy of the served table could seal it first, and so never be overtaken. But then a kill would leave the name without a table for as long as nobody repeats it. It seals last, at exactly the copied version.

## The name's own folder

Giving every table `NAME~<id>` would end all confusion of folders, and keep a late delete from the next table in a store that was emptied. But the manual and writers' programs store a first table's files in
`STORE/NAME`, some before they create it, and each of their commits would be refused. Giving it out only in a store that has never been used cannot work: an emptied store holds nothing to tell by, and the coordinator that creates the table may be new.
So the folder stays, a table takes it only if it holds no other's files, and no command calls a folder removable.

## Wrong guesses

- **The recovery's folder was first to be named by a hash** of the source and the catalog's number, so that a repeat finds it. A store that is emptied would then use a log's prefix twice. The name
  is random, and a repeat finds the folder by the note in it.
- **A repeat after the last step first succeeded** without `--replace`. But then a taken name was sometimes no error. It is a conflict that says where the table came from.
- **Entries alone were backed up unasked** if not one had a file, for synthetic tables. Nothing stored tells such a table from one that has lost its files: not the operation,
  which is `append` for any commit of adds, nor the paths. So it takes `--allow-missing`.
- **An empty folder was to show that no file is there.** `synth` keeps an object of its own in it, and with one stray file, 60M absent ones were looked for at 22,000 a second. Now a folder of under 4,096
  objects is listed, and its names are looked up in the runs: 1.3 s.
- **A slower backup was to yield only to manifests written after its start.** The test that overlaps two at every step paused it between its pin and that listing. It now yields to any later version that the log has, by a mark in its own manifest.

## Measured

One run each, on 32 cores at a load of 50 to 115 from other work, so these are orders of magnitude. The table lies in a directory, and MinIO on the same disk.

| table | step | `--memory` | time | VmHWM |
| --- | --- | --- | --- | --- |
| 60M entries, 6 columns, 6.5 GB, no data files | backup | 1 GiB | 8.1 s | 476 MiB |
| | repeat | 256 MiB | 1.1 s | 103 MiB |
| | recover | 1 GiB | 21 s | 614 MiB |
| | recover | 256 MiB | 101 s | 197 MiB |
| 100,000 files of 4 KiB | backup, repeat, recover; directory | 1 GiB | 40, 1.6, 40 s | 526 MiB |
| | the same on MinIO | 256 MiB | 67, 4.5, 56 s | 166 MiB |
| 16 files of 128 MiB | backup, repeat, recover; directory | 1 GiB | 1.5, 0.9, 1.5 s | 158 MiB |
| | the same on MinIO | 256 MiB | 5.0, 1.7, 4.1 s | 162 MiB |
| 60M empty files in 16 interleaved runs, whose reads and writes a stand-in answers | backup, repeat, recover | a heap of 110 MiB | 164, 32, 103 s | 179 MiB |

Small files go at 2,500 a second into a directory, where each takes two syncs. At that rate a first backup of 60M takes seven hours. Syncing each folder once for a batch is the next thing to try.

## The rules in full

It copies the newest version: the definition, entries, epochs, idempotency keys and data files, imported ones too. Commits and vacuum go on meanwhile, since the
command **pins** that version. If it stands still for a minute, the pin lapses and the backup fails.

- A repeat copies only what is new, also after a kill. Two at once do no harm.
- Each backup gets the next number in its folder. Earlier ones stay, until `--drop-earlier` frees their room or follows an [erasure](../docs/erasure.md).
  That copies the whole new backup into a folder of its own, also after a kill, and only then deletes them. It is refused if they may have the only sound copy of a live file. A backup or a recovery that is using them fails, and can be run again.
- A repeat looks for a sample of the earlier copies. `--check` reads all that any backup needs, and replaces what is damaged. If the table no longer has such a file, it backs up, and then fails and names the damaged backups.
  It also reads the table's files. One that has been overwritten is copied again, and named likewise.
- A file that differs from its copy, but was neither committed nor written since, never replaces that copy. The backup keeps the copy and warns, or takes the file for damaged.
- A missing or damaged data file ends the backup with `corrupt`. `--allow-missing` backs up such entries without their files, and a synthetic table needs it. A file behind a symbolic link is refused.

These cases get `conflict`, since they would drop rows that you did not ask to drop:

- **The source is the served table, and it takes a commit meanwhile.** Stop its writers, and run the command again.
- **The table has had commits since a recovery that this may repeat:** one from the same copy, or one whose command was killed. If you mean to give them up, pass `--discard`.
- **The table takes Iceberg's appends**, so Kafka Connect might drop its next batch. Stop any sink and pass `--discard`. Then set its offsets back to the last records that the new table has.

A recovered table's version is at least two above the highest that could be found. A commit whose `schemaVersion` may have had other columns, as any lost version may, gets `conflict`.
