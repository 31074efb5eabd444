# A backup beside Delta's vacuum missed the spares

Open.

**Found by** an independent model tester (`verification/finds/operator/62`).

**How it showed.** The backup ended with `corrupt`, though the table had a sound spare.

**Cause.** It chose between original and spare by one listing, which it kept for the whole command.

**Left to try.** Turn to the spare when the original is missing.

**Test.** Only that script, which CI does not run.
