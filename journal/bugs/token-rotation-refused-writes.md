# The documented token rotation made coordinators refuse each other

Fixed. Breaks S4.

**Found by** the independent test of the operator's tools.

**How it showed.** While the token files were changed one machine after the other, commits that had to be passed on got `busy`, until the tables changed hands.

**Cause.** A coordinator showed only its first admin token. Wherever the new one was put, at some step a peer lacked that one.

**Fix.** It shows its first four admin tokens, and a peer needs to know one of them as an admin token.

**Test.** `SecurityTest.coordinatorsAcceptEachOtherInTheMiddleOfARotation`.

**Cost.** A request can try four tokens in place of one. A file with one admin token gives the same calls as before.
