# Damage to a run of keys let a commit land twice

Fixed. Shown by `verification/finds/core/25`. Breaks B4, K3 and K4.

**Found by** an independent model tester.

**How it showed.** A bit flipped in a checkpoint's keys. Once they had expired, the repeat of a commit that is to be remembered for good landed again.

**Cause.** Expiry dropped a damaged run unread. The author found a second way: a rebuild around a damaged run of lasting keys still dropped the runs that it was made from.

**Fix.** Expiry first has the run rebuilt from the log, and a rebuild keeps expired runs, which then expire anew. If no rebuild is possible, a row among the lasting keys records the loss.
A keyed write that states neither a position nor a time, and is not found, then gets `corrupt`.

**Rejected.** Keeping the damaged run would fail every later backup.

**Test.** `OneOutcomeTest.lostKeysThatAreKeptForGoodAreRebuiltFromTheLog` and `orElseNoCopyThatTheyMayHaveKnownIsLetIn`.

**Cost.** After such a loss, keyed writes to that table must always state a position or a time, as Ledgerline's clients do. That row does not guard the refusal of a merge that stays open for longer than `keyRetention`.
