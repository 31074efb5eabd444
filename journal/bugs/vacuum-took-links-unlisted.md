# Vacuum deleted imported files without listing them

Fixed. Broke the promise that `--dry-run` lists what would be deleted.

**Found by** a model tester of the [links to imported files](delta-vacuum-after-import.md).

**How it showed.** Delta's folder was gone. A dry run said "Would delete 0 files", and the vacuum "Deleted 0 files", but it took the last links of six.

**Cause.** Links were deleted beside the report.

**Fix.** A link is listed and counted if its file has left the root.

**Test.** `LogReplayTest.vacuumListsALinkThatIsAllThatIsLeftOfItsFile`.

**Cost.** One more `stat` for each expired file of a table that has links.
