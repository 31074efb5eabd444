# verify --data of a wide table ran out of memory

Fixed. Listed as reports/13.

**Found by** the independent test of what other projects' users have reported.

**How it showed.** 100 rows of 1,990 numbers could be appended and queried in 2 GiB, but not verified.

**Cause.** One query measured three statistics of every column and compared them all. `append --register` measured in the
same way.

**Fix.** Both take 100 leaves at a time. Each query reads only its own columns.

**Test.** `ParquetCheckTest.aWideTableIsCheckedToItsLastColumnInLittleMemory`.

**Cost.** DuckDB opens each file once for every 100 leaves.
