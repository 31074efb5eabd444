# A create or rename was refused because another table had ended

Fixed. Gave a refusal without a cause, which did not bind the request's later copies.

**Found by** an independent tester of the fixes to backups and the catalog.

**How it showed.** Amid racing renames, one copy got `not_found` with a message that is meant to start another attempt. A test then showed the same for a create.

**Cause.** Whoever claims a reserved name first cancels the rename in the reserving table's log. If that table had just ended and the request went to a peer that was no longer its sequencer, the peer's `not_found` went to the client.

**Fix.** That answer starts another attempt, as it does for a seal.

**Test.** `RenameTest.theDropOfATableThatReservedANameRefusesNoCreateOfIt`.

**Cost.** None.
