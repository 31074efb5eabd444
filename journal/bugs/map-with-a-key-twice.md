# Spark committed a map with a key twice

Fixed, but for the values that `update` computes. Breaks W10.

**Found by** an independent model tester (`verification/finds/clients/29`).

**How it showed.** After an insert from `from_json`, a `query` with `LIMIT` failed with "Map keys must be unique".

**Cause.** Spark's JSON reader and its casts do not test keys. A query that reads in waves passes maps as text, and DuckDB tests them when it casts back.

**Fix.** `ValueCheck` refuses such a map at any depth, as Python's append does, and says how to keep the last value.
In a file of an earlier release or of another writer, `query` gives such a key its last value, as Parquet's format says, whether it reads in waves or not (`UniqueKeys`).
A model tester of that fix found that conditions still saw the first value, so `delete` removed a row that the same query did not show. They now see the last too.

**Still open.** `update --set "n = tags['a']"` takes the first value, and the feed of rows prints both entries. Not tried: a rewrite copies maps as they are stored, with any fields that the table lacks,
so the assigned values need a scope of their own.

**Tried and failed.** Passing both entries through the waves: each of DuckDB's casts and constructors tests a map's keys.

**Test.** `ExactValuesTest.aMapWithAKeyTwiceIsNotWritten` and `suchAMapOfAnotherWriterFailsNoQuery`. `ForeignValuesTest.aKeyThatAMapHasTwiceHasItsLastValueAtOnceAndInWaves` and `aConditionSeesTheLastValueOfAKeyAsAQueryDoes`. `soDoesAnAssignment` is expected to fail.

**Cost.** Each written map's keys are sorted once, and a query or a condition builds each map that it reads anew, also for another field of the map's struct.
In single runs on a busy machine, over a million maps of eight keys, summing one key took 2.1 s, where it had taken 0.24 s. A filter on such another field took 6.4 s, where it had taken 0.15 s.
Spark can rewrite a file that already has such a map only by a statement that mends or deletes it.
