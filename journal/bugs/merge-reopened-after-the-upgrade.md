# A committed merge opened again after the upgrade from format 1

Fixed. Breaks M3, M4 and O8.

**Found by** the independent test of the operator's tools.

**How it showed.** A job opened a merge with a key on format 1, and committed it. After the upgrade it repeated the opening, got a new
merge, and committed again. The same happened if the merge was open at the upgrade and committed afterwards.

**Cause.** Format 1 kept an opening's key only while the merge was open, so there is no receipt to find.

**Fix.** The name of such a merge's plan ends in the digest of its key and request. While the log has a slot of format 1 that is younger
than `keyRetention`, an opening also looks among those names for a merge that has the receipt of a commit.

Format 1 stored nothing that could serve for the rest. An abandoned merge looks like an opening that never reached the log, so its key
opens a new merge, as it did then. So does a key whose plan a shorter `retention` has cleaned up. Alterations had no keys.

**Test.** `FormerMergesTest`, on a table that format 1 wrote.

**Cost.** For a table that was created in format 1, a coordinator searches the log at its first opening, and again if the cache has dropped the result.
Within `keyRetention` of the upgrade it then also lists the runs of that period. This was not timed on a large table.
