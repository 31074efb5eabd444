# A loaded Iceberg table read later versions, and the next table of its name

Open for PyIceberg, and for Java without a token, if the same catalog object has loaded the name again. Breaks E9.

**Found by** the independent test of the connectors.

**How it showed.** A PyIceberg table at snapshot 1 gave the rows of version 2. After a drop it gave the new table's rows,
even with `snapshot_id`.

**Cause.** A request for a plan has the table's name, perhaps a version, and no table id.

**Fix.** A load sets a cookie with the table's id and version, for that table's path. A plan without a snapshot is made at
that version, and one for another table is refused. For Java clients the id of the partition spec is also derived from the
table's id, and they refuse a file whose spec they do not know. If a proxy has dropped the cookie of one of these
clients, a plan that names no version is refused.

**Second reading.** An independent model reviewer finds that the argument holds for PyIceberg 0.11, whose `refresh()` calls `load_table` and whose plans use the catalog's session. The premise is that the server plans. Real manifests would pin each handle, but lose the guards that need the filter.
It does not hold for Java with tokens. Iceberg 1.12 takes a token from each load's `config`, and sends it with that handle's plans and refreshes. A server cannot turn that on for a client without a token.

**Second fix.** Each load by a Java client that shows a token gets a token of its own, with the table's id and version (`TableHandle`). A refresh or commit cannot change that token, so it sets a cookie for that one handle.
The new token is signed with the catalog's, does not reveal it, reaches only that table's Iceberg routes, and ends with it (`DerivedToken`).
Cookies must fit in a request, so only 32 are kept. Once more handles of one table and catalog object have moved, those that are older than a forgotten one read the last load's version, as before.

**Test.** `aTableIsReadAtTheVersionThatWasLoaded` and `aTableThatWasLoadedBeforeADropDoesNotReadTheNextOfItsName` in
`StockSparkTest`, and their twins in `test_pyiceberg.py`, with `test_a_client_whose_cookies_are_dropped_must_name_its_version`.
`test_an_old_table_is_refused_even_after_its_catalog_has_loaded_the_new_one` is expected to fail. `TableHandleTest` has Iceberg's Java client with a token.

**Cost.** A handle sees new commits only after `refresh()`, as on Iceberg's own tables. A Java client's scan fails if the
table was loaded from an earlier release, until it is loaded again. The metadata file that Spark's executors open has a
new name. A gateway that checks bearer tokens of its own must pass on those that begin with `ledgerline-derived~`.

**Why the rest is open.** Cookies belong to the catalog object, so an older handle sends the same bytes as the one that was
loaded last, and reads that one's version.

PyIceberg 0.11 builds a plan's request from the catalog's session, the name that its caller gave, and the scan's own
arguments. A load's `config` reaches only the table's file access, and its metadata is not sent. Equal requests get equal
replies, so the catalog cannot serve the new handle and refuse the old one. Nor does the reply stop it: it takes an
unknown spec for none, and reads on.

Nor can it refuse only programs that hold two handles. `old.refresh()` sends the same request as a second `load_table`. So "load, refresh, scan", which must give the new version, equals
"load, load, scan the first", which must not.

**Weighed and rejected.** Refusing both handles would fail the ordinary drop, create, load and read in one program.
A spec id for each version would make a Java client's older handle fail, also whenever two readers share a catalog.
Specs in each load that would break on the next table's files do not stop PyIceberg, which opens a spec only for a file that
lacks a selected column.
