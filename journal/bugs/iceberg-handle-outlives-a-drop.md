# An Iceberg table that was loaded before a drop reads the next table of its name

Fixed for Java clients, and open for PyIceberg.

**Found by** the author of the catalog's checks, by reading.

**How it showed.** A scan through the old handle gave the new table's rows.

**Cause.** A request for a plan names the table and a version, but no table id.

**Fix.** For Java clients, the id of the partition spec is derived from the table's id. They refuse a file whose spec they
do not know. A plan without files still passes.

**Test.** `StockSparkTest.aTableThatWasLoadedBeforeADropDoesNotReadTheNextOfItsName`. Its twin in `test_pyiceberg.py` is
expected to fail.

**Cost.** A Java client's scan fails if the table was loaded from an earlier release, until it is loaded again. The metadata
file that Spark's executors open has a new name.

**Why the rest is open.** By its source, PyIceberg takes an unknown spec for none and reads on. A snapshot id could carry the
table's id, but it is documented to be the version.
