# Spark committed a map with a key twice

Fixed for the Spark connector. Breaks W10.

**Found by** an independent model tester (`verification/finds/clients/29`).

**How it showed.** After an insert from `from_json`, a `query` with `LIMIT` failed with "Map keys must be unique".

**Cause.** Spark's JSON reader and its casts do not test keys. A query that reads in waves passes maps as text, and DuckDB tests them when it casts back.

**Fix.** `ValueCheck` refuses such a map at any depth, as Python's append does, and says how to keep the last value.

**Still open.** Such a map in a file of an earlier release or of another writer, Iceberg's included, fails those queries.

**Tried and undone.** Each of DuckDB's casts and constructors tests a map's keys, so both entries cannot pass through. c44d8ea9 built each map anew with a key's last value.
An independent model tester found that `delete` and `update` then saw another value than `query`, and that every scan of a map took 9 to 40 times as long. That was worse than the failure.

**Test.** `ExactValuesTest.aMapWithAKeyTwiceIsNotWritten`. `suchAMapOfAnotherWriterFailsNoQuery` is expected to fail.

**Cost.** Each written map's keys are sorted once. Spark can rewrite a file that already has such a map only by a statement that mends or deletes it.
