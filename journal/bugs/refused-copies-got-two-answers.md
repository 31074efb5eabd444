# Copies of a refused drop or rename got two answers

Fixed. Broke the promise that a repeat gets the first copy's answer. Nothing took effect.

**Found by** an independent tester of the fixes to backups and the catalog.

**How it showed.** Of 1,300 keyed creates, drops and renames that raced for three names at two coordinators, 24 got both `conflict` and `not_found`.

**Cause.** [The earlier fix](refused-drop-took-the-next-table.md) kept only a conflict that was found at once. One that came of a lost race was worked out anew by each copy.

**Fix.** The kind of refusal is stored before it is told, and the first holds.

**Test.** `RenameTest.aRenameThatLostItsNewNameKeepsItsConflictOnceItsTableHasGone`.

**Cost.** One more write for a keyed drop or rename that is refused.
