# The catalog, incarnations and seals

## The problem

Until format 3 a table was its folder, `STORE/NAME/`, and a name's tables followed each other in one log. So slot 57, root
12 or `part-0.parquet` could mean an object of any table that had ever had the name, or of any copy that somebody had put there.
Three known losses came from that, each with a test that was expected to fail:

- a delete that was held up reached the next table ([cleanup's](bugs/cleanup-in-a-folder-that-is-being-removed.md),
  [vacuum's](bugs/vacuum-went-on-in-the-next-folder.md));
- a [slot that was held up](bugs/late-slot-in-a-removed-folder.md) made the next create `corrupt`;
- a [folder that was still being copied](bugs/half-copied-folder.md) was served, and written to.

Guesses from inodes, dates and quiet periods had narrowed each of them, and could not end any: the objects of a stalled copy are
those of a whole one, and MinIO ignores every condition on a delete. Only names that differ from log to log help.

## What was built

A record under `_catalog/NAME/` says which log a name stands for, and each log has a folder that is used once.
[Protocols](../docs/protocols.md#names) has the rules. The choices were these.

### Prepare the log first, or publish first

| Option | Outcome |
| --- | --- |
| The record holds the definition, and whoever opens the table writes its first slots | One write fewer. But a log that has not begun looks like one whose folder was removed, and would silently start again at version 0 |
| Write the log, then publish | Chosen. An empty log under a record is always damage. A create that dies leaves a few small objects that nothing names |

A prepared log is written by an ordinary sequencer, whose binding is in force without asking the catalog. So the creator leads the table
afterwards, as before, and recovery prepares its log with the same code.

### The versions of a replacement

Its versions must go on above the old table's, which is still committing.

| Option | Outcome |
| --- | --- |
| The seal fixes the first version, and whoever publishes it also writes the jump into the new log | Every reader that meets a seal would have to write to a second log, with the same bytes |
| The seal is conditional: it is refused if the old table has passed the version that the new log was prepared for | Chosen. The record needs no version, and each log says all about itself. A busy table costs a retry with a margin |

### Keys and refusals of creates and drops

They lived in the log, the last 256 of each, and a request older than those had to be recognised by its age, across two clocks and a
forwarding. A log can now be removed, or be too damaged to write to.

| Option | Outcome |
| --- | --- |
| Carry both lists in every record | About 30 KB for a busy name, in the object that is read to check the binding, and in a slot, where MinIO wants 12 KiB at most. The age checks stay |
| Write a refusal, then check that the record is still in force | Wrong, by reasoning. If the check fails, the refusal is there already. A second copy can answer `conflict` from it, while a third, which looked earlier, publishes |
| One object for each key, created if absent, that names the only record as which the request may take effect | Chosen. The outcome is whatever has that number. No clock, no limit, and a refusal no longer waits for the sequencer |

The cost is one or two objects of about 20 bytes for each keyed create or drop, refused ones included, which are never deleted. Pruning them would
bring the age check back.

### Migration

| Option | Outcome |
| --- | --- |
| Copy each log into an incarnation | Every run would be copied, 60M files' worth, or be named across folders |
| Fence each log, then write its record | Several processes that migrate at once take tables from each other, and a command that only reads must write |
| Write only the record, and leave the fence to the first write | Chosen. Until then an old coordinator and the new ones share one log by its own rules. A store without the mark is served as if the records were there, so nothing waits for migration |

The first sketch did not read the logs at all. But then a dropped table whose folder is removed, which is harmless, looks like a live one
whose folder is lost. So the record gets the table's id if the log tells one, and a dropped table's log is sealed and its name freed.

An old coordinator does not know the catalog, and would take a new table's folder for empty. So each folder gets an object of format 3 at the
old place of slot 0, which it refuses with "Upgrade Ledgerline".

### Writers that keep the old location

The plan was to look for the files only of commits without a table id. But the Java client fetches the newest id by itself, and sends
a refused append again under it. So the id proves nothing about the location. A commit with an id has its first file looked for, and one
without has up to 1,000. That is one `stat` or HEAD before each commit, only for names that have moved. The first version made that
check before it looked at the key, and so refused the repeat of a commit that had landed and whose file was gone since. The outside check found it.

### A lost record

Losing the newest record would give the name back to the record before it, and a live table would look dropped. So each has a second copy.

## What went

Holds, the roots and sweeps of dropped tables, the wait for upkeep after a drop, refusals of names in the log, and their age checks. A sealed
log is simply left alone, so a bucket can be set back to before a drop at any time, and `recover` can take the folder.

## Surprises

- `_catalog/` ends in `log/`, so tests that paused "at the next step on `log/`" paused at the catalog. One failed; the others would have
  passed without forcing their race. The matcher now tells the two apart.
- A look for an old log read slot 0 and then listed the folder. A rival create could store its notice in between, which then passed for
  the rest of an old log. The simulation found it; the test that paused a create at each step had let the rival finish.
- Once the simulation also removed folders, it showed two false reports of damage: to a request that named an earlier table while the present
  one was lost, and to a first create whose rival had won, been dropped, and had its folder removed.
- A log of format 2 whose folder has been removed has nothing to seal. The first version tried to, and failed on its missing table.
