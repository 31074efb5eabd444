# A column that only some inputs lacked was not reported

Fixed. Listed as rows/12. Breaks W2.

**Found by** the independent test of the row commands.

**How it showed.** Of two files, one lacked `weight_kg`, and nothing said so.

**Cause.** The report took the union of all files' columns.

**Fix.** It goes by file, also for `--register`.

**Test.** `AppendTest.aColumnThatOnlySomeFilesLackIsReportedWithThem`.

**Cost.** `AppendReport` has `filesLacking`, from which `absentColumns()` now follows.
