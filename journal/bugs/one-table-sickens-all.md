# A store fault on one table took every coordinator out of service

Fixed. Listed as record/03 and leads-store/06. Breaks F4, F2 and L8.

**Found by** the independent test of the record of requests.

**How it showed** While the store throttled or denied one table's prefix, `/health` was 503 at every coordinator, and followers
refused commits to other tables.

**Cause** Health and pings failed if any one log was silent or stuck. By reading, such a table also stopped the discovery of
others.

**Fix** While a log is silent, `StoreContact` asks the store for a name outside all tables. Only if that goes unanswered too is
the process unfit. A ping's answer lists the tables that are stuck, by hash, so a follower replaces the sequencer of those alone.
Discovery passes over a table that fails.

**Test** `StoreFaultsTest.aStoreThatFailsForOneTableLeavesTheProcessAndOtherTablesFit` and
`aTableThatFailsKeepsNoOtherFromBeingFound`; `HttpPeersTest.aPeerThatIsStuckOnOneTableStillSequencesOthers`.

**Cost** One more thread, and up to ten small reads a second while a log is silent. The list of tables still answers `busy` while
the store cannot say whether one of them exists.
