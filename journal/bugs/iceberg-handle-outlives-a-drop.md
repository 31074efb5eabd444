# A loaded Iceberg table read later versions, and the next table of its name

Fixed: an older handle reads its own version, or fails. Broke E9.

**Found by** the independent test of the connectors.

**How it showed.** A PyIceberg table at snapshot 1 gave the rows of version 2. After a drop it gave the new table's rows,
even with `snapshot_id`.

**Cause.** A request for a plan has the table's name, perhaps a version, and no table id.

**Fix.** A load sets a cookie with the table's id and version, for that table's path. A plan without a snapshot is made at
that version, and one for another table is refused. For Java clients the id of the partition spec is also derived from the
table's id, and they refuse a file whose spec they do not know. If a proxy has dropped the cookie of one of these
clients, a plan that names no version is refused.

**Second fix.** Iceberg 1.12 takes a token from a load's `config`, and sends it with that handle's plans and refreshes. So each load by a Java client that shows a token gets a token of its own, with the table's id and version (`TableHandle`). A refresh or commit cannot change that token, so it sets a cookie for that one handle.
The new token is signed with the catalog's, does not reveal it, reaches only that table's Iceberg routes, and ends with it (`DerivedToken`).
Cookies must fit in a request, so only 32 are kept. Once more handles of one table and catalog object have moved, those that are older than a forgotten one are treated like handles without a token.
In 0.4.0 a refreshed handle whose cookies a proxy dropped looked like one that had not moved, and planned its old version. A token's version now counts only beside a cookie.

**A wrong argument.** Cookies belong to the catalog object, so without a token an older handle sends the same bytes as the one that was loaded last. And `old.refresh()` sends the same request as a second `load_table`.
We concluded that no catalog can serve the new handle and stop the old one, since equal requests get equal replies. But each handle reads the reply with its own metadata.

**Third fix** (`HandleGuard`). Each load lists something that is made of the table's id and version, and a plan uses that of the version which it was made for.

| Client | A load lists | A plan | An older handle fails with |
| --- | --- | --- | --- |
| Java | a further partition spec | lists a delete file of that spec, to which no task refers. An empty plan may list none, and has a data file without rows instead | `Invalid partition specId` |
| PyIceberg | a further name in the name mapping | begins with a file without rows or field ids, whose one column has that name | `Could not find field with name: load_this_table_again_…` |

PyIceberg's file comes first, since a scan with a limit stops early. It has two blank files of deletion vectors. One makes `count()` open it. The second makes Polars' own reader leave the scan to PyIceberg.
A first try had a residual of `false` in their place. With the guard forced on in all of `test_pyiceberg.py`, Polars' reader then failed the newest handle of a partitioned table.
A plan that names a snapshot is guarded by the table's id alone. No plan is guarded until a cookie shows that the catalog object has loaded two versions, or two tables, under the name.

**Test.** `aTableIsReadAtTheVersionThatWasLoaded` and `aTableThatWasLoadedBeforeADropDoesNotReadTheNextOfItsName` in
`StockSparkTest`, and their twins in `test_pyiceberg.py`, with `test_a_client_whose_cookies_are_dropped_must_name_its_version`.
Older handles are in `anOlderTableOfTheSameCatalogFailsUntilItIsRefreshed` and its twin, with partitions, empty plans, `count()` and Polars. `TableHandleTest` has Iceberg's Java client with a token.

**Cost.** A handle sees new commits only after `refresh()`, as on Iceberg's own tables. A Java client's scan fails if the
table was loaded from an earlier release, until it is loaded again. The metadata file that Spark's executors open has a
new name. A gateway that checks bearer tokens of its own must pass on those that begin with `ledgerline-derived~`.

Threads that share a catalog object without a token, and load one table beside a writer, can fail each other's scans. Those scans read the wrong version before.
A guarded plan of PyIceberg's costs three looks for files, a write once for each version and hour, and three small reads. It is refused if the store takes no file. A program that takes the paths from `plan_files()`, and opens them itself, sees the further file and is not stopped.

**Weighed and rejected.** Refusing both handles would fail the ordinary drop, create, load and read in one program.
A first try gave Java's data files themselves the version's spec. A program could then not append a planned file through a later load (`SparkAppendTest`).
Real manifests would pin each handle, but lose the guards that need the filter. Dropping the tokens for the guard would fail handles that are served rightly now.
Specs in each load that would break on the next table's files do not stop PyIceberg, which opens a spec only for a file that
lacks a selected column.
