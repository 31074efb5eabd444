# A refused export replaced the one that had succeeded

Fixed. A wrong version.

**Found by** a model tester, with exports of two versions into one folder at once.

**How it showed.** The later version's export exited with 2, but had written its checkpoint and commit, and delta-rs read those.

**Cause.** The folder was checked once, before all footers were read. The only name that two versions share came last.

**Fix.** An export creates `_delta_log/_being_exported` if it is absent, checks the folder again, writes, and deletes that file.

**Test.** `DeltaOnSparkTest.anExportThatIsRefusedBesideAnotherLeavesNoTrace`.

**Cost.** Three requests. After a kill while it writes, the next export asks for `_delta_log` to be deleted.
