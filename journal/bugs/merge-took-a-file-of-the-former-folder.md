# A merge committed a file of an earlier table's folder

Fixed. Listed as design/06.

**Found by** an independent review of the design.

**How it showed.** After a drop and a create, a merge's result added a file that lay in the old folder. The table could then not be read.

**Cause.** Only commits were checked by `MisplacedFiles`.

**Fix.** A result is checked as it is handed in, so its worker can store the file rightly and hand it in again.

**Test.** `OneOutcomeTest.noRouteCommitsAFileOfAnEarlierTablesFolder`.

**Cost.** A look at the store for each result, in tables whose name had another folder before.
