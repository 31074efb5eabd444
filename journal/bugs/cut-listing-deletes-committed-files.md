# A cut listing made a merge delete its own committed files

Fixed. Listed as rows/09. Breaks B3, O7 and W14.

**Found by** the independent test of the row commands.

**How it showed.** Behind nginx, a coordinator died while it listed a merge's commit. The command exited with 0, and had deleted 1,049 of the 2,000 live files.

**Cause.** `GET T/commits/N` had no end line. Over HTTP/1.0, or with `Connection: close`, Jetty sent neither chunks nor a length, so a cut looked like the end. The sweep deleted every announced file that the short list lacked.

**Fix.** The route takes `end=true`, and the Java client asks for that line and insists on it. Without the option the lines are as before: HTTP/1.1 always gets chunks, and HTTP/1.0 a length. Arrow plans got theirs [later](cut-arrow-plan-looked-whole.md).

**Test.** `ProxyFaultsTest.aListOfACommitThatIsCutBetweenLinesCostsNoFile`, `WholeListingsTest`.

**Cost.** A long `commits/N` without `end` is produced twice over HTTP/1.0, first to count it. An older coordinator refuses `end`, so newer commands leave their clean-up for later until coordinators are upgraded. Not timed.
