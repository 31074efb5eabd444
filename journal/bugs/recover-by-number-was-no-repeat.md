# A repeated `recover` dropped commits if only one run went by number

Fixed. Broke the promise that a repeat gets `conflict` once the table has had commits.

**Found by** an independent model tester (`verification/finds/operator/26`).

**How it showed.** `recover --version 1 --replace` from a snapshot ran before the upgrade and after it, and the commit in between was gone.

**Cause.** A version that is given by number gets a folder of its own, and the guard against repeats went by the same identity.

**Fix.** The guard accepts both identities of a copy.

**Test.** `LastingBackupsTest.aRecoveryIsKnownForARepeatWhetherOrNotItsVersionIsGiven`.

**Cost.** None.
