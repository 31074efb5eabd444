# A refused commit landed once its token's role had changed

Fixed. Shown by `verification/finds/operator/06`. Breaks C19.

**Found by** an independent model tester.

**How it showed.** The same request got `conflict` with the role `write`, and a version with the role `append`.

**Cause.** The refusal's key hashed the role, which is no part of the request.

**Fix.** It no longer does. Refusals that 0.3.0 stored with the role are still found under it.

**Test.** `OneOutcomeTest.aRefusalLastsThoughItsTokenGetsAnotherRole`.

**Cost.** A commit that was refused for its role needs a new key with the stronger token.
