# A follower that had replayed around damage let an old commit land twice

Fixed. Broke the promise that a commit appears once.

**Found by** the simulation, with seed 114, when another change had shifted its schedule.

**How it showed.** A copy of a commit came after its key had been forgotten. Its position was too old, but a follower passed it on, and it landed again.

**Cause.** The follower judges a position by its own state. It had never held the run of keys that the sequencer dropped, so it did not count that run's slots as forgotten.

**Fix.** A dropped run that a state lacks counts up to the slot of its birth.

**Test.** `ForgottenKeysTest`.

**Cost.** None.
