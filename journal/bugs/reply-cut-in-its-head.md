# A reply that was cut in its head was believed

Fixed. Listed as clients/04. Breaks J6.

**Found by** the independent test of the clients.

**How it showed.** `actions` returned an empty commit, and feeds said that the table had been dropped.

**Cause.** HttpCore takes the end of the stream for the end of the headers.

**Fix.** The connection notes the end of the stream, and a head that has met it is a broken reply.

**Test.** `DoubtTest.aReplyThatIsCutAtAnyByteIsAskedForAgain`, for five kinds of reply.

**Cost.** None.
