# A stray file among the slots failed its table and the list of all tables

Fixed. Listed as operator/13. Breaks R12.

**Found by** the independent test of the operator's tools.

**How it showed** With a file such as `000000000007.damaged` in `log/`, `verify`, cleanup and `tables` failed with
`NumberFormatException`.

**Cause** Every listed name was parsed as a number, and the list of tables survived only `corrupt`.

**Fix** Listings of slots and floors pass over foreign names. The list of tables, and their discovery, survive any lasting refusal
of one table, such as a symbolic link or a newer format.

**Test** `LostObjectsTest.strayFilesAmongSlotsAndFloorsArePassedOver`.

**Cost** None.
