# A create or rename got a lasting `conflict` for a free name

Fixed. Nothing was lost.

**Found by** an independent model tester (`verification/finds/operator/27`).

**How it showed.** A killed rename's reservation landed just before a create's record. The create was refused, and no table had the name.

**Cause.** `NameKey` bound a key to one record number, and took the loss of that number for a conflict, even to a reservation. Also, a rename that cancelled an earlier reservation of its own table cancelled itself.

**Fix.** The key's number moves past others' reservations. Records never change, so all copies arrive at the same one without another decision. A rename notes its table's slot after it has cancelled the earlier one.

**Test.** `RenameTest.aDeadRenamesLateReservationRefusesNoRequestForTheName`. The tester's script held up only a plain PUT. A copy that also holds up the end of an upload in parts passes.

**Cost.** A key that an earlier release refused in this way succeeds if it is repeated while the name is still only reserved.
