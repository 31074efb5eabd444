# A renamed table's 404 told its new name to a limited token

Fixed. Broke the promise that such a token sees no other table.

**Found by** an independent tester of the operator's tools.

**How it showed.** A token for `t` was told "It was renamed to lawsuit_acme".

**Cause.** The message was worded without the caller's access.

**Fix.** The refusal carries the name apart, and the one place that sends errors leaves it out unless the token covers it.

**Test.** `LimitedTokensTest.anOldNameTellsTheNewOneOnlyToTokensThatCoverIt`.

**Cost.** None.
