# A write that is remembered for good was refused while its key was in use again

Fixed. Broke C3.

**Found by** an independent tester of the core (`verification/finds/core/46`).

**How it showed.** A commit without a position landed. Two days later another took its key. The first one's repeat then got `bad_request`, with "Nothing was written".

**Cause.** The search gave only the key's newest use.

**Fix.** If that use has another text, `WriteOutcome` looks among the lasting keys too, and prefers what it finds there.

**Test.** `OneOutcomeTest.aLastingKeyAnswersThoughAnotherWriteHasTakenTheKey`.

**Cost.** One more look-up, for a write without a position whose key has another text.
