# A forwarded commit landed after its answer

Fixed. Shown by `verification/finds/core/09`. Breaks C19 and F2.

**Found by** an independent model tester.

**How it showed.** The call that passed an unkeyed commit to the sequencer was delivered twice. The copy landed after a `conflict`, or a second time once its key was forgotten.

**Cause.** A key that a coordinator had minted was taken to have no other copy until that coordinator sent one.

**Fix.** Every forwarded write states the slot at which it was sent, and its refusal lasts.

**Test.** `OneOutcomeTest.aForwardedWriteWithoutAKeyHasOneOutcomeThoughItsCallLandsTwice`. The simulation had required a client's key for any repeated refusal. It now requires that one without a key was first given to the same attempt, or the same merge.

**Cost.** A slot for each refusal of a forwarded write.
