# `follow` went on in the next table of that name

Fixed. Listed as clients/14. Breaks J6.

**Found by** the independent test of the clients.

**How it showed.** The first poll broke, the table was dropped and created again, and the listener got the new table's
commits.

**Cause.** A feed learned its table's id only from its first reply.

**Fix.** Feeds name the id from the first request on: that of the table which the client last saw, or from version 0
that of the present one.

**Test.** `DoubtTest.aFeedNamesItsTableFromTheFirstPollOn`.

**Cost.** One more request for a feed from version 0, or of a new client.
