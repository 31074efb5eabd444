# The writes that waited for a takeover went on a few at a time

Fixed. Part of 23 among the earlier caveats. Breaks F1.

**Found by** the check on MinIO with partitions, seed 70107.

**How it showed** The successor led after 1.5 to 2.5 s, but commits waited 6 to 19 s. A follower answered 30 to 60 commits a
second while its clients sent more, so the backlog often lasted into the next fault.

**Cause** Stack samples showed all 14 of a table's places for commits held by writes from before the takeover. Each first gave
its dead call another 250 ms. Each then read the log and the witnesses for itself. Each proved that the state was current,
although the successor was known, and kept its thread until the successor had answered.

**Fix** A call to a peer that has missed a ping since is given up at once. The waiting writes share one try at deposing
(`LoneTakeover`). A repeat goes straight to a successor that is known, and waits without a thread, like a first attempt. A sequencer
that writes on while it is silent gets its last ping during the wait for a quiet log, and no longer after it. A follower then
answered 130 to 170 commits in the half second after a takeover.

**Test** `SuccessionTest`, and `HttpPeersTest.callsToAPeerThatHasMissedAPingDoNotEachWaitAgain`.

**Cost** None known.
