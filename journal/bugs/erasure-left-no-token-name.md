# After `erase`, the history did not tell whose token did it

Fixed. Listed as teams/11.

**Found by** an independent model tester.

**How it showed.** The one version that an erasure leaves had only the author that its caller chose. Nothing recorded who had created, renamed or dropped a table.

**Cause.** The erasure's last commit was made without the request's sender.

**Fix.** It has the sender. The coordinator that serves a create, rename or drop logs it with the client's address and the token's name, since a dropped table has no history.

**Test.** `EraseCommandTest.onlyAnAdminErasesAndIsToldWhatIsOutOfReach`.

**Cost.** None.
