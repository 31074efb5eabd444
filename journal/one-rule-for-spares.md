# One rule for an import's spares

**The problem.** An imported table [keeps a spare](bugs/delta-vacuum-after-import.md) of each file. Whether it had them all was kept in loose notes beside the log, and no commit was held to them.
Testers lost rows in four ways: [our vacuum](bugs/vacuum-took-a-needed-spare.md) or [Delta's](bugs/import-beside-deltas-vacuum.md) beside an import, [a stale note](bugs/stale-mark-stopped-spares.md), and [a commit under the root](bugs/file-under-the-root-had-no-spare.md).

**The rule.** The feature `spares` says that every live entry under the root has its spare. From then on a commit or restore that adds one needs it (`SpareCheck`, `LostImports`). Vacuum deletes a spare only under its path's claim, so the check of claims asks again.

An import records the feature once it has made the spares, and before its commit. That takes no version, so a table with commits of its own, or one that is up to date, gets it too.
The import vouches for one version, and the sequencer looks at the runs that have come since. A table that was imported empty has the feature, and gives it up if its first files turn out to be entries alone.

| Option | Why not |
| --- | --- |
| A further patch for each note | Three kinds of notes had taken five fixes, and left these four losses |
| Record it in the import's commit | A refused import, or one with nothing new, makes no commit. Those are how earlier tables get their spares |
| Record it first, and copy then | Plans would name copies that a killed import never made |
| Have a commit make the spare | A coordinator would copy data files inside a request |
| Start again whenever a file is absent and Delta's log has moved | A log without data files could never be imported beside its writers. The import asks whether Delta has removed those very files |
| Drop the earlier notes unread | Beyond one listing, an earlier table's plans would name deleted files until its next import. They are read, and never written |

## Readers

Plans must give Delta's folder as `root` while the file is there, so the note of [the version up to which Delta removed nothing](bugs/delta-vacuum-after-import.md) stays. It only chooses between two files.

A reader that fetches a file whole, as Python, `backup` and the commands on S3 do, turns to the spare when the original fails.
One that reads in pieces would fail in the middle, so it takes the spare from the start if that has the entry's size: Spark, Trino, DuckDB in a directory and the filling of keys. Exports name the spares.
Iceberg's clients and other programs open the plan's paths themselves, and must plan again.

**Cost.** Not timed. One `stat` or HEAD for each imported file that is read in pieces or backed up. A commit or restore looks for the spare of each imported file that it adds, by listings where those lie close together.

## The rules in full

So that Delta's `VACUUM` can take no rows away, the table keeps a spare of each imported file in its own folder. If both folders are on one mount, that is a hard link, which takes no room.
On S3, across mounts, or without the right to link, it is a copy. S3 makes that itself if both folders lie there, and otherwise it passes through the importing machine. A killed import keeps the copies that it has made, and a second run copies only new files.

Such a table takes no entry under its root without a spare: a commit gets `conflict`, and a restore `version_expired`. An import starts again if a vacuum takes a file meanwhile,
and is refused if Delta's log lists a missing one. A log without any data files is imported as entries alone.

Once a file has left Delta's folder, plans give the spares' folder as its `root`. In a Delta folder on S3, they look only for the first 1,000 files.
For the others they give the spares while Delta's log is ahead of the import, and for good once an import has removed a file.
Ledgerline's readers, connectors and `backup` find the spare whenever Delta deletes the file. Other programs, Iceberg's included, must plan again.
Ledgerline's vacuum removes a spare when no retained version needs it, and lists it if that frees room.

`--no-copies` saves the copies' time and room, unless the table keeps spares already. A later run without it makes them. If Delta's `OPTIMIZE` and `VACUUM` go on meanwhile, reads fail on the deleted files, and a restore of them is refused.
Run the import again: it takes Delta's new files in their place, and keeps the table's own commits.
That needs Delta's commits since the last import. It is refused if the table has a column that Delta lacks, or has removed one of those files, deleted rows from it or changed its partition.
