# Two failures gave advice that could not work

Fixed. Listed as rows/11. Breaks O1.

**Found by** the independent test of the row commands.

**How it showed.** A bad cast after the millionth row always ended with "Run it again". An append whose reply was lost told the user to repeat it with a key that it does not take.

**Cause.** The repeat that looks for a lost cause stopped at a million rows. The second message was the Java client's.

**Fix.** The repeat hashes every row. The row commands give their own advice: run it again if it has an epoch, and otherwise look at the history first.

**Test.** `QueryTest.aLateFailureNamesItsCause`, `ProxyFaultsTest.aCommandInDoubtGivesAdviceThatItCanFollow`.

**Cost.** A query that fails early in its stream may run once more in full.
