# Vacuum took a spare that an import needed

Open.

**Found by** an independent model tester (`verification/finds/operator/60`).

**How it showed.** Delta's `RESTORE` brought back a file whose removal had expired. Vacuum deleted its spare while the import ran, which exited with 0. After Delta's `VACUUM` the file was nowhere.

**Cause.** The commit's check of a vacuumed path was content with the original.

**Left to try.** Have such an add need its spare.

**Test.** Only that script, which CI does not run.
