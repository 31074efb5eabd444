# A commit got a false `corrupt` when cleanup passed it

Fixed. Listed as commits/06. Breaks C3 and A7.

**Found by** an independent model tester, and by the fault check on a busy machine.

**How it showed.** A repeat, a reused key or an old `schemaVersion` got "the root of slot N is damaged", with the advice to replace a sound table.

**Cause.** `Recovery.around` tries again if the floor has moved since it began. `Repeats` gave it work on a state that had been read before that,
so a cleanup between the two went unseen. The store plays no part. On a directory, the fault check reaches the same code by reusing its oldest key,
whose refusal looked up the columns of the oldest version: just the one that cleanup takes next.

**Fix.** Work that begins with a state of its own is judged by that state's floor. The search that makes an Iceberg refusal final, which had no
such guard, has one too. Every other request fetches its state inside the guard.

**Test.** `OneOutcomeTest.aRepeatIsKnownThoughCleanupPassesItsVersionWhileItsKeyIsRead`.

**Cost.** None.
