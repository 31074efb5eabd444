# A failing takeover answered `bad_request` for a landed commit

Fixed. Listed as leads-store/02. Breaks C4 and W1.

**Found by** the independent review of the design, and then shown on MinIO.

**How it showed.** The sequencer died after its slot had landed. The follower's takeover was refused by the bucket, the
client got `bad_request`, and `append` deleted its file.

**Cause.** Once an attempt was in doubt, only `busy` and `not_found` became `outcome_unknown`.

**Fix.** Once in doubt, every error but a conflict does. A coordinator whose takeover the store refuses answers `busy`,
so a client's own repeat is not misled either.

**Test.** `OneOutcomeTest.aTakeoverThatFailsAfterALostReplyLeavesTheOutcomeUnknown`.

**Cost.** A bad request that meets a failover is told so one attempt later.
