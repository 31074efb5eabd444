# A write without a key, sent once, landed twice

Fixed. Breaks B4, C4 and F2. A gap in the fix of [forwarded-copy-outlived-its-key](forwarded-copy-outlived-its-key.md).

**Found by** the independent check of the clients' record.

**How it showed.** A follower passed on a commit without `Idempotency-Key`, lost the reply, and was paused for longer than `keyRetention` while the
sequencer ended. An append then landed again and revived a removed file. A rewrite that had landed got `conflict`, "nothing was written".

**Cause.** The follower mints a key and sends the write again after a takeover, but checked its age only if the key was the caller's.

**Fix.** Once a delivery has gone unanswered, every later one is checked for its age from then, and names the slot of that check, whoever made the key.
That covers commits, imports, alterations, restores, openings, creates and drops. The abandoning of a merge has its age checked too.

**Test.** `OneOutcomeTest.aWriteWithoutAKeyIsNotSentAgainOnceItsOwnMayBeForgotten` and the three tests after it.

**Cost.** Such a write gets `outcome_unknown` if the takeover lasts longer than both `keyRetention` and 2 s, as a keyed one does.
