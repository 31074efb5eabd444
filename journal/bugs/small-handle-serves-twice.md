# A small handle serves more than once

Open. Shown by `verification/finds/core/06`. Breaks C8.

**Found by** an independent model tester.

**How it shows.** A handle whose runs are inline, sent again with another key, makes another version. The effect is that of sending its lines again, and the log stays sound.

**Cause.** `Handles` gives inline runs new names, and `SingleUse` marks only stored ones.

**Not tried yet.** Marking inline runs too would cost each small commit and result of Spark a write to the store and a slot of its own. A receipt under the handle's hash costs neither, but
covers only commits, and only during `keyRetention`.

**Test.** `OneOutcomeTest.aSmallHandleServesOnce`, which is expected to fail.
