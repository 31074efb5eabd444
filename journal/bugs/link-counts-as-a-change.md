# A hard link to a folder's file counts as a change of it

Open, but for files that both imports link. The rows stay right.

**Found by** a model tester, in the fix that [names a copy by its content](../imports-that-repeat.md).

**How it shows.** After `cp -al`, or a trial import with `--no-copies`, the next import copies and replaces every file, and followers of the feed get them again.
An import that is copying meanwhile fails. If it is a first one, it drops the empty table, so two that overlap can both fail. Run one again.

**Cause.** A file's tag is the time of its last change, which also moves with its count of links.

| Option, weighed and not built | Flaw |
| --- | --- |
| Go by the time of modification | A writer can set it, so [a replaced file is missed](second-import-missed-a-replaced-file.md) |
| No tag for a file that may be linked | An import that copies still fails beside one that links |
| Compare the content where only the tag differs | The likely fix. The held copy must be found without its name, which hashes the tag |

**Fixed so far.** Two overlapping imports with `--no-copies` both failed. A file that may be linked is now held to its size and time of modification when its footer is read, as it already was after its link.

**Test.** `FolderImportTest.anImportWithoutCopiesOutlastsLinksThatAreMadeBeforeItReadsTheFooters`. `aLinkToAFileIsNoChange` and `anImportOutlastsTheLinksThatAnotherMakes` are expected to fail.
