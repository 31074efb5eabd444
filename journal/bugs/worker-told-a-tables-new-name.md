# A worker told a team the new name of a table in another namespace

Fixed. Listed as teams/03.

**Found by** an independent model tester.

**How it showed.** A table was renamed out of a team's namespace while that team's statement waited. The statement's error gave the new name, which direct requests hide.

**Cause.** The coordinator words that error by the token of the failing request. That was the worker's, and the worker passed the text on.

**Fix.** All of a worker's requests carry `Ledgerline-Relay: true`, and a coordinator tells such a request no new name. So the name never reaches the worker, its notes or its outcomes.
Removing it in the worker was rejected, since errors are wrapped in several places there.

**Test.** `LimitedTokensTest.anOldNameTellsTheNewOneOnlyToTokensThatCoverIt`.

**Cost.** A writer with an unlimited token learns the new name only from its next direct request.
