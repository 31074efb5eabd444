# With a `keyRetention` under 2 s, a commit that was sent once landed twice

Fixed. Breaks B4 and C4.

**Found by** the independent check of the clients' record.

**How it showed.** The sequencer died before its reply reached the follower. The follower's repeat came within 2 s, found no key, and landed again, or got `conflict`.

**Cause.** A write counts as young for 2 s whatever the setting, but keys were forgotten by the setting alone.

**Fix.** Keys are kept for the longer of the two, and for the 2 s more by which a wrong clock can shorten a period (`Receipts.keptFor`).

**Test.** `OneOutcomeTest.aKeyOutlastsAWriteThatCountsAsYoungHoweverShortTheirRetention`.

**Cost.** A key becomes free 2 to 4 s later.
