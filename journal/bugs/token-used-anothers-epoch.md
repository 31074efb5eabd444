# One token could have another's batches skipped

Fixed. Listed as admin/20 and J35.

**Found by** an independent model tester.

**How it showed.** A second writer stated the first one's `app` with a high epoch. The first one's next batch was skipped, and it reported success.

**Cause.** Epochs were kept by app alone.

**Fix.** An epoch holds the name of the token that set it. A batch that would be skipped for another name's epoch gets `conflict`, which names that token.
Tokens with one name, or with none, are one writer, so a token can be rotated. `append` asks the coordinator before it calls a batch skipped.
The first fix took a `write` or `admin` token without a name for no token at all, so its epoch still skipped a named token's batch. The request and the log now tell the two apart.
An epoch that was set without any token, or by an earlier release, has no owner.

**Test.** `OneOutcomeTest.noBatchIsSkippedForTheEpochOfAnotherToken` and `LimitedTokensTest.theEpochOfATokenWithoutANameSkipsNoBatchOfANamedOne`.

**Cost.** A writer whose token has a new name cannot repeat a batch of the old one.

**Rejected.** Epochs for each token would double a batch that is repeated after a rotation. Giving an app to its first token would stop every writer whose token gets a new name.
