# A path that Delta uses again changes the earlier versions of its imported table

Open. It takes a writer that gives a data file's name to another, which Delta's own writers never do.

**Found by** a model developer, who looked for [an import's replaced file](overtaken-import-replaced-a-file.md) elsewhere.

**How it shows.** Delta removes `part-0.parquet`, and adds another file of that path. After the next import the newest version is right, and earlier ones give the new file's rows, as Delta's own do.
If the spare is a copy, its entry's checksum makes Ledgerline's readers fail instead.

**Cause.** An entry and its spare have the path that Delta's log has, so one path can stand for only one file.

| Option, weighed and not built | Flaw |
| --- | --- |
| Refuse the later import | The newest version, which is right today, would stay wrong: plans name the original while it is there |
| Copy under a name that stands for the content, as the other imports do | The likely fix. Delta's removes name a file by its path alone, so each must be matched with the table's copy by a search for its prefix, also in a replay of the whole log |

**Test.** `SpareCopiesTest.aPathThatDeltaUsesAgainKeepsItsEarlierFileForEarlierVersions` is expected to fail.
