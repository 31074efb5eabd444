# Imports that repeat, overlap and are killed

**The problem.** Model testers showed four ways in which a later import of a folder or an Iceberg table went wrong: it [replaced a committed file](bugs/overtaken-import-replaced-a-file.md), [skipped its checks](bugs/second-import-skipped-its-checks.md),
[missed a replaced file](bugs/second-import-missed-a-replaced-file.md) or [used a stale copy](bugs/killed-import-left-a-copy-with-old-names.md). Each came from believing something that an earlier run had left.

## A name stands for its content

A copy lies in the table's folder, under its original's name and a hash of all that decides its rows: the path, size, time and tag, the partition values, the deleted rows and the renames. So two imports write the same rows under a name, or different names.
A copy is used only if its original is still the same afterwards. The tag is the ETag on S3, and in a directory the time of the last change, which unlike the time of modification no writer can set.

Only a hard link still has its original's path, and is made only where that is free. It serves Iceberg's files with a UUID in their names, and a folder's with `--no-copies`.

| Option | Why not |
| --- | --- |
| Keep copies as spares, and create them only if absent | A copy within S3 has no such condition on every server. The bytes would have to pass through the import, in both directions |
| Read the table again just before each copy | A pause can come between any look and the write |
| Lock the table for one import | A killed import's lock must expire, and a paused one then writes anyway |
| Know an Iceberg file by its sequence number | Format 1 has none, an entry has no place for it, and it misses a file that was replaced behind Iceberg's back |

Delta's import keeps its spares under their paths, which [leaves a gap](bugs/delta-reuses-a-path.md).

## A later import is a first one, with a shortcut

The second pass compares what a first import would commit with what the table holds. The shortcut is to skip the footers of held files, and it applies only if the last commit was judged by the same terms:
Iceberg's columns and name mapping, or a folder's `--null`. Their hash follows the source's identity in the commit's author. A commit of 0.5.0 has none, so its files are judged anew, and 0.5.0 refuses to go on from a newer commit.

Reading every footer each time would be simpler, but the last import runs while the writers are stopped.

## Checksums

Each copy states its `crc32c`. One that passes through the import is summed on its way, and one that S3 made, or that was found, is read once.

## What a copy must not lose

Readers refuse a file that has a column under its new name, unless it was imported with column mapping and may hold a dropped column so. They told that by the `root`, which a copy lacks, and now by its name too.

## Cost

Counted, not timed. Within S3, a folder's file takes four requests instead of two, of which one reads it whole. In a directory, a folder takes its size again.
The row commands read all of a file that has a `crc32c`, and not only the columns that they need, until it is packed. A `chmod` of a folder's files, or [a new hard link](bugs/link-counts-as-a-change.md), has the next import copy them again.

**Test.** `ImportsPropertyTest` changes a folder or an Iceberg table between and during imports, kills and overtakes them, and compares every version with the source's rows, also once the source is gone.
Of 36 stories, one found a first import that answered `corrupt` after another had replaced its empty table. It now answers `conflict`.
