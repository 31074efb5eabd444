# The test of waiters that have gone timed out on a loaded machine

Fixed. Breaks no promise.

**Found by** a run of the tests on a loaded machine, and repeated on a fifth of one core.

**How it showed.** `HeapAccountTest.waitersThatHaveGoneGiveUpTheirPlaces` gave up waiting until the route was full.

**Cause.** It sent 1,500 requests at once, of which 1,056 had to become waiters. Each first passes the lane of reads, which queues 550 and refuses the rest, as it should.
On the slow core 793 were refused, so the route could never fill.

**Fix.** The test sends 25 at a time until the route itself refuses, and then the rest of the 1,500. Before, a refusal by the lane also passed for a full route. Its assertions and limits are the same.

**Test.** That one, which passes on the same fifth of a core.

**Cost.** None.
