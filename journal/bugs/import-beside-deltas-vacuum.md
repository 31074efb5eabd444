# An import beside Delta's vacuum lacked files

Open.

**Found by** an independent model tester (`verification/finds/operator/61`).

**How it showed.** Delta compacted and vacuumed after the import had read its log. The import exited with 0, and its version had neither original nor spare.

**Cause.** Linking and copying passed over an absent file, and the spares still counted as complete.

**Left to try.** Start again, or fail, if a live file is absent and Delta's log has moved on.

**Test.** Only that script, which CI does not run.
