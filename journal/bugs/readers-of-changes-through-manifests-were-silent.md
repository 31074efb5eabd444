# Changelogs and streams through manifests gave nothing, and no error

Fixed, but for a changelog with only an end time. Listed as manifests/03 and manifests/11.

**Found by** an independent model tester.

**How it showed.** Spark's changelog from a time was empty, and its stream from a time waited for good. Trino's `table_changes` from the shown parent was empty.

**Cause.** The made-up parent, whose list is missing, was dated 1970. So any time resolved to the range after it, which holds only the current snapshot, and that adds no file.

**Fix.** All shown snapshots have the version's time, and the oldest names a parent that is not shown. Iceberg then cannot resolve an earlier time: a changelog fails, and a stream falls back on the oldest snapshot, whose list is missing.
The parent's id differs for each version, so a stored position fails after the next commit. For Spark and Trino the list also has an empty manifest of deletes, since Iceberg refuses the changelog of any snapshot that has one.

**What is left.** With only an `end-timestamp` before the version, Spark finds neither a start nor an end, and gives no rows without opening anything. A snapshot that is old enough to stop that would be both the start and the end of every range between two times, which would then be empty. That is the more usual form.
A client that sends neither header gets no empty manifest, since ClickHouse is untested with one, so its changelog from the parent's id is empty.

**Test.** `ManifestsTest.noTimeAndNoShownSnapshotStartsAReaderOfChanges`, `IcebergConnectorIT.theChangesOfASnapshotAreRefused`, and the expected failure `norDoesAnEndAloneGiveAnEmptyChangelog`.

**Cost.** One more small object an hour for each table.
