# Spark committed a map with a key twice

Fixed. Breaks W10.

**Found by** an independent model tester (`verification/finds/clients/29`).

**How it showed.** After an insert from `from_json`, a `query` with `LIMIT` failed with "Map keys must be unique".

**Cause.** Spark's JSON reader and its casts do not test keys. A query that reads in waves passes maps as text, and DuckDB tests them when it casts back.

**Fix.** `ValueCheck` refuses such a map at any depth, as Python's append does, and says how to keep the last value.
In a file of an earlier release or of another writer, `query` gives such a key its last value, as Parquet's format says, whether it reads in waves or not (`UniqueKeys`).

**Tried and failed.** Passing both entries through the waves: each of DuckDB's casts and constructors tests a map's keys.

**Test.** `ExactValuesTest.aMapWithAKeyTwiceIsNotWritten` and `suchAMapOfAnotherWriterFailsNoQuery`. `ForeignValuesTest.aKeyThatAMapHasTwiceHasItsLastValueAtOnceAndInWaves`.

**Cost.** Each written map's keys are sorted once, and a query builds each map that it reads anew. Spark can rewrite a file that already has such a map only by a statement that mends or deletes it.
