# One damaged claim made every append `corrupt`

Fixed. Breaks K3.

**Found by** the second independent test of the operator's tools.

**How it showed.** After one bit of a lasting claim's run had flipped, every commit that added a file was `corrupt`, also in the next table of that name.

**Cause.** Each add is checked against the claims. A lasting one had one copy, which no log can rebuild.

**Fix.** Each vacuum ends by giving every lasting claim a second copy, `<object>-copy`, after checking it. Whoever meets damage puts the object back from that. Older tables get their copies at their next vacuum.

**Test.** `VacuumRacesTest.aDamagedOrLostClaimIsPutBackFromItsCopy`. The tester's script wanted exactly one object under `runs/`. Its replacement leaves the copy out of that count, and is otherwise the same.

**Cost.** Lasting claims take twice the room. A claim that is damaged before a vacuum has copied it still needs a backup.
