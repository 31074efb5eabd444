# A create or rename gets a lasting `conflict` for a free name

Open. Nothing is lost, and a new key succeeds.

**Found by** an independent model tester (`verification/finds/operator/27`).

**How it showed.** A killed rename's reservation landed just before a create's record. The create was refused, and no table had the name.

**Cause.** `NameKey` binds a key to one record number, and takes the loss of that number for a conflict, even to a reservation.

**Fix.** None tried. All copies of the request would have to move to the next number together.

**Test.** Only the tester's script.
