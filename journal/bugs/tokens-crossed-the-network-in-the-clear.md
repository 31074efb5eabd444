# Tokens crossed the network in the clear by default

Fixed. Listed as admin/22 and J53.

**Found by** an independent model review, and shown by an independent model tester.

**How it showed.** A coordinator on a network address started without TLS, and a relay read the `admin` token.

**Cause.** It only logged a warning.

**Fix.** It does not start, unless `--plain-http` says that the network is trusted. A client still goes by its URL: one that is given `http://` sends its token so.

**Test.** `SecurityTest.aCoordinatorTakesNoTokenInTheClearBeyondLoopbackUnlessItIsTold`.

**Cost.** Such installations need TLS or the option when they upgrade.
