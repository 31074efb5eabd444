# A later removal lets vacuum take a new file under a dead name

Open.

**Found by** an independent model tester (`verification/finds/core/61`).

**How it showed.** With a retention under a day, vacuum deleted an uncommitted file that was stored after its path's removal. Its commit got `conflict`.

**Cause.** Vacuum compares a file's date with the newest removal of its round. Merged removal records keep no date for each path.

**Left to try.** Date each row when removal records are merged.

**Test.** Only that script, which CI does not run.
