# Waiting statements held the memory that their worker needed

Fixed.

**Found by** a model tester (`limits/06`).

**How it showed.** With 70 writers of long deletes, none was prepared for a minute, and other tables' plans got `busy`.

**Cause.** A waiting statement was charged to the budget for request bodies, up to all of its shared part. The worker must send the same condition back.

**Fix.** Waiting statements get a quarter of that budget, and large ones three quarters of that. Further ones get `busy`, and clients repeat them.

**Test.** `LaneTest.requestsThatWaitLeaveRoomForThoseThatTheyWaitFor`.

**Cost.** A quarter as many long statements can wait.
