# A Spark statement did not conflict on what its subquery read of the target

Fixed. Listed as clients/07. Breaks E3, M6.

**Found by** the independent test of the clients and connectors.

**How it showed.** Two `DELETE`s, each of a duplicate that the other partition also held, both committed, and the row was
gone.

**Cause.** The commit stated only the condition of the files that it replaced.

**Fix.** It states the oldest version that the statement read, and the OR of the conditions of all its scans of the table. If
some of its rows were made earlier, it states no condition, which means all files.

**Test.** `ReadsOfTheTargetTest.ofTwoDeletesThatEachSpareTheOthersCopyOneConflicts` and
`aStatementConflictsOnWhatItsSourceReadInAnotherPartition`.

**Cost.** More conflicts for statements that read their own target.
