# Slow uploads to one table got another's commits refused

Fixed. Listed as stress/09. Breaks L8 and L10.

**Found by** the independent stress test.

**How it showed** Beside four stalled uploads at 1 GiB, or two slow ones at 256 MiB, a 2 MB commit to another table waited 60 s
and got `busy`.

**Cause** Uploads kept their memory for sorting while they waited for their clients, and only those in a lane's queue had stalled
clients cut off. In a lane of up to seven places, one table could take all.

**Fix** A sort that has waited a second for memory says so in the budget. Stalled uploads are then cut off, and slow ones spill
and let go after their next slice. While one table holds a whole lane, another table gets one more place.

**Test** `SlowClientsTest.uploadersThatStallDoNotKeepTheMemoryForSortingFromAnotherTable`,
`ChangeBuilderTest.aSlowUploadGivesItsMemoryToASortThatWaitsAndStillEndsWhole`,
`LaneTest.aTableThatFillsASmallLaneLeavesOneMorePlaceToAnother`.

**Cost** A small lane can run one request more than its places. A slow upload spills more often while others wait. Keeping a place
free instead would have halved a lone table's two.
