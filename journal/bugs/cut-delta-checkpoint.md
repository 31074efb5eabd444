# The import refused a log with a half-written checkpoint

Fixed. Listed as leads-rows/12. Breaks D4.

**Found by** the follow-up of leads.

**How it showed.** A checkpoint file that was cut in half stopped the import, although all commits were there.

**Cause.** A checkpoint counted as whole if no part was missing.

**Fix.** Each part and sidecar must also open. Otherwise an earlier checkpoint is used, if the commits lead on from it.

**Test.** `LogReplayTest.aCheckpointThatIsCutShortIsPassedOverOnlyIfTheCommitsLeadToItsVersion`.

**Cost.** One more read of each part's footer.
