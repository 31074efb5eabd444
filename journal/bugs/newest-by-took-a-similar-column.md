# `--newest-by __v` took the table's column `v`

Fixed. Listed as changes/06. Breaks W26 and W27.

**Found by** an independent model tester.

**How it showed.** A feed's `__v` was compared as text and stored over `v`.

**Cause.** A file's names match without their underscores, also where an option spells them exactly.

**Fix.** A name in an option whose outer underscores differ from the column's is the source's own field. If the file does not also have the column, that is ambiguous, and refused.

**Test.** `ConditionalMergeTest.aFeedsOwnFieldIsNotTakenForTheColumnThatLacksItsUnderscores`.

**Cost.** An option that meant the column must spell it as the table does.
