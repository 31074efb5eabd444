# A name with dots and an AT clause read another table

Fixed. Listed as rows/08. Breaks W10 and R1.

**Found by** the independent test of the row commands.

**How it showed.** `FROM archive.shipments AT (VERSION => 1)` answered from `shipments`.

**Cause.** A reference was looked up by its last part, and rewritten without its schema.

**Fix.** It is looked up whole. Its last part alone counts only in DuckDB's own schema.

**Test.** `QueryTest.aNameWithDotsIsNeverTakenForItsLastPart`.

**Cost.** None known.
