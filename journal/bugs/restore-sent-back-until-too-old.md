# A long keyed restore on a busy table was redone until it was too old

Fixed. Breaks C11.

**Found by** the independent test of the core.

**How it showed.** A keyed restore that took over a quarter of `keyRetention` began again and again, and ended with `outcome_unknown`.

**Cause.** An earlier fix sent a keyed write back whenever any keys had been forgotten since its age was checked. A busy table forgets some
four times in each `keyRetention`, so every attempt spanned that.

**Fix.** A commit or restore notes the version at which its preparation found neither its key nor its refusal, provided that nothing which
could be its own had been forgotten by then. Any other copy's receipt must have that version or a later one. The sequencer keeps the newest version
among the keys that it has forgotten, and sends the write back only if that is as late. A write whose check is already outdated when it
arrives goes back before the work. No clock is involved.

**Test.** `OneOutcomeTest.aRestoreIsWorkedOutOnceThoughOlderKeysAreForgottenMeanwhile`. That a key still lands once is shown by
`aRestoreIsRefusedIfItsKeyIsUsedAndForgottenWhileItIsWorkedOut` and `soIsOneThatIsHeldUpOnItsWayToTheSequencer`.

**Cost.** None in format or protocol. A restore that takes longer than `keyRetention` itself may still be refused.
