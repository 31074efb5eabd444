# PyIceberg missed the NaN rows of pyarrow's files

Fixed. The rest of [Python's footers](python-footers-left-nan-out.md). Breaks E11.

**Found by** a model tester of that fix.

**How it showed.** After PyIceberg appended 1.0 and NaN, or such a file of pyarrow's was registered, `kg != 1` gave no row. Nor did `kg IS NAN` or `NOT (kg < 5)`.

**Cause.** The footer's bounds leave the NaN out, and Arrow skips the row group by them.

**Fix.** PyIceberg gives Arrow no filter for a file that has deleted positions, and filters the rows afterwards. So if NaN meets a term (`FloatTerms`), each file
whose committed statistics allow a NaN comes with a deletion vector that holds no row (`EmptyVectors`). If the store takes no such file, the coordinator reads the column, and refuses only a file with a NaN.

**Not chosen.** Always reading the column: every file that PyIceberg appends lacks a count of NaN, so whole tables would pass through the coordinator.

**Test.** `FloatsTest` in `test_pyiceberg.py`. `OrphansTest.whatIcebergsWritersLeaveGoesOnceItIsOld`.

**Cost.** Such a plan stores one object for about 700 files, which a repeat within the hour reuses and vacuum deletes. PyIceberg skips no row group of those files.
