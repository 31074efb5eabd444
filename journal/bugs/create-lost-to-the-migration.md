# A create of a free name got `conflict` during the migration

Fixed.

**Found by** an independent model tester (`verification/finds/operator/44`).

**How it showed.** Format 2 had dropped the table. Just after the upgrade, a keyed create of its name was refused for good.

**Cause.** The migration recorded the old drop under the number that the create's key had been given.

**Fix.** A key passes others' drops as it passes [their reservations](free-name-gets-conflict.md), since both leave the name free.

**Test.** `MigrationTest.aCreateGetsTheNameOfAnOldDropWhereverTheMigrationOvertakesIt`.

**Cost.** None.
