# One path that could not be deleted stopped vacuum for good

Fixed. Listed as operator/07. Breaks K8 and O1.

**Found by** the independent test of the operator's tools.

**How it showed.** After a path with a step of 300 bytes had expired on MinIO, every vacuum failed and deleted nothing more.

**Cause.** The server's refusal of the name counted as a passing failure. The claim stayed, and each vacuum begins with the claims that are left.

**Fix.** A name that the server says it cannot hold counts as absent. Listings of versions never name a step of dots, which MinIO refuses. A file that may not be deleted keeps its claim, vacuum goes on with all the others, and then ends with `forbidden` and the store's reason.

**Test.** `S3FaultTest.aKeyThatTheServerCannotHoldCountsAsDeleted` and `VacuumRacesTest.aFileThatMayNotBeDeletedHoldsUpNoLaterOne`.

**Cost.** The paths that were claimed together with a refused one stay refused for good, as after a crashed vacuum.
