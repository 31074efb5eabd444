# A conflict that was kept for good refused other commits with its key

Fixed.

**Found by** the author, by reading, and then shown on a coordinator (`verification/finds/core/70`).

**How it showed.** A commit without a position removed a path that was not live, and got `conflict`. Two days later, the removal of a live file had the same key, and was told that the first path is not live.

**Cause.** A refusal's receipt is under the key, the conditions and the numbers of actions, so that it covers a copy in any spelling. An undated one was kept for good under that same hash.

**Fix.** That receipt expires like any other. `LastingRefusal` writes a second, under the request's text too, and only this one lasts. An undated request with another text that is refused by the first receipt gets a lasting one of its own, since its sender may now delete its files.
Receipts that are already kept for good still count, since nothing tells which text they stand for.

**Test.** `OneOutcomeTest.aLastingConflictLeavesItsKeyToOtherActions`. `everyUndatedTextThatGotAConflictKeepsIt` guards what held before.

**Cost.** One more look-up for each undated write with a key, and one more receipt for its refusal.
