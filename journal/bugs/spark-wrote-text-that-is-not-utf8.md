# Spark committed text that is not UTF-8

Fixed. Breaks W17, W10 and W15.

**Found by** an independent model tester.

**How it showed.** After an append of a Latin-1 file, `query`, `delete` and `optimize` failed (`verification/finds/clients/04`).

**Cause.** Spark's strings may hold any bytes, and the connector checked only partition values.

**Fix.** `ValueCheck` refuses such a value at any depth, and names its column.

**Test.** `ExactValuesTest.textThatIsNotUtf8IsNotWritten`.

**Cost.** One pass over each written string. A file that already has such text can be rewritten only by a statement that mends or deletes it.
