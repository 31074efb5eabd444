# The marker of a takeover that crashed stayed for good

Fixed. A leak of a few bytes each time.

**Found by** the check of the pipeline, by reading.

**How it showed** Objects under `terms/` that no fence names.

**Cause** Only a successor deletes a marker, and a term that wrote no fence has none.

**Fix** Cleanup deletes every marker but its own term's. Deleting a marker is always safe; at worst a rival begins another term.

**Test** `FeedRacesTest.cleanupDeletesTheMarkerOfATakeoverThatCrashed`.

**Cost** One listing in each round of cleanup on S3.
