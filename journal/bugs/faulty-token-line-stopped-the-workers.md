# A faulty line revoked its token, and the workers stopped for good

Fixed. Listed as teams/10.

**Found by** an independent model tester.

**How it showed.** After `write TOKEN# workers`, the token got 401 and the worker exited with 7, for which its service file ruled out a restart. A file that was empty for a few seconds revoked every token.

**Cause.** A faulty line kept a token only if that stood between ASCII spaces. A worker took any 401 for final.

**Fix.** A token stays if a faulty line holds it anywhere, also across a wrap. An empty file counts as a missing one.
A worker whose token has once been accepted keeps asking, and the service file restarts one that was refused from the start.

**Test.** `TokensTest.aFaultyLineKeepsItsToken` and `anEmptyFileRevokesNothing`; `WorkerTokenTest`, on real processes.

**Cost.** A worker whose token was revoked on purpose logs a warning each second until it is stopped.
