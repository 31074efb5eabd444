# After a rename and a rename back, a landed merge's commit got 404

Fixed.

**Found by** an independent model tester.

**How it showed.** A table that slept at one coordinator was renamed and renamed back at another. The repeat of a merge's commit then got `not_found` and "Nothing was written" at the first. So did tasks, results and vacuum.

**Cause.** With a stated id, those calls take the open log without a proof, since they prove it themselves. When that proof showed the name's record to be outdated, nothing looked the name up again, as commits and reads do.

**Fix.** Any step of any route that meets an ended log starts over once. One that cannot, such as a long upload, gets `busy`. So `not_found` comes only from a new look at the name.
A proof before each call was rejected: it adds a round trip to each of a merge's hundreds of requests.

**Test.** `HttpListenerTest.aRequestThatMeetsAnEndedLogIsCalledNotFoundOnlyAfterAnotherLook`.

**Cost.** An upload to a table that has just been dropped may get `busy` before it gets `not_found`.
