# A data row became a new table's header

Fixed. Listed as field/08 and J21. Breaks W21.

**Found by** the author, and shown by an independent model tester.

**How it showed.** `dock` above `OSL;unknown`, `HAM;12` and `RIX;7` made the columns `OSL` and `unknown`.

**Cause.** [An earlier fix](only-column-taken-for-a-title.md) took numbers under a word as proof of a header.

**Fix.** That counts only if the titles are also marked: as comments, or by an empty row under them. Otherwise `--title-rows` or `--type` must decide.

**Test.** `WholeFileTest.aNewTablesOnlyColumnIsNotTakenForATitle`.

**Cost.** A bare title directly above the header needs an option when the table is created.
