# Python calls a sound file corrupt after a cut reply

Open.

**Found by** an independent model tester (`verification/finds/clients/62`).

**How it showed.** One reply of S3 was cut after its status line. `scan` failed with `corrupt`, and advised removing a sound file.

**Cause.** A broken read is taken for damage to the file.

**Left to try.** Tell a broken read from a short file, and repeat it.

**Test.** Only that script, which CI does not run.
