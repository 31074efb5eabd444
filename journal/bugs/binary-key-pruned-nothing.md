# A binary column ruled no file out in `query`

Fixed.

**Found by** a model tester (`python/13`).

**How it showed.** A join on a key of 16 bytes read 20 files of 20.

**Cause.** DuckDB's `BLOB` constants had no spelling as a literal.

**Fix.** They are spelled as `X'…'`.

**Test.** `JoinKeysTest.aBinaryKeyRulesFilesOut`.

**Cost.** None.
