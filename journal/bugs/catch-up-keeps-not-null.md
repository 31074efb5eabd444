# A catch-up kept a NOT NULL that Delta had dropped

Fixed. Listed as formats/04. Breaks D3.

**Found by** the independent test of other formats.

**How it showed.** Spark read another row's value for a null in the column, and a `DELETE` stored that value.

**Cause.** The comparison of the columns ignored `nullable`.

**Fix.** A catch-up is refused if a field at any depth has become nullable, even if there is no new commit, so a table
that the bug has hit says so. A column that a catch-up adds is nullable.

**Test.** `LogReplayTest.catchingUpIsRefusedIfARequiredColumnHasBecomeNullable`, `aColumnThatCatchingUpAddsIsNullable`.

**Cost.** Such a table must be imported anew.
