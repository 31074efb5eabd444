# Vacuum barred a killed import for good

Fixed.

**Found by** an independent model tester (`verification/finds/operator/45`).

**How it showed.** A catch-up was killed after it had copied a file with a deletion vector. After the next day's vacuum, every import got `conflict`.

**Cause.** [Such copies are noted](import-copies-had-no-note.md), and vacuum claims noted paths for good. But a copy's name is always the same.

**Fix.** A note says that it is an import's. Vacuum leaves it until the table has a commit of its own, after which that import is refused anyway. A claim that ends would not do: one whose vacuum is killed lasts too.

**Test.** `OrphansTest.theCopiesOfAnImportStayWhileItCanBeRunAgain`.

**Cost.** The copies stay longer, and vacuum reads each overdue note twice.
