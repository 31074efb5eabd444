# `verify --data` failed on a column in another letter case

Fixed. Breaks U8.

**Found by** an independent tester, as a lead.

**How it showed.** A table whose file spells `id` as `ID` gave right answers, but `verify --data` exited with 1.

**Cause.** The check took the spelling for a fault of the file. By the manual, columns match in any letter case, and a file that only other readers are refused gets a notice.

**Fix.** It is a notice. A file that has a renamed column under its new name, which `query` refuses, still fails the check.

**Test.** `ParquetCheckTest.aLetterCaseOrAFormThatOnlyOtherEnginesMisreadIsANotice`, which replaces a test that required the failure. `ChangedColumnsTest.aFileThatHasAColumnUnderItsNewNameIsRefusedAndNotReadAsNull`.

**Cost.** A script that looks for such files must read the notices.
