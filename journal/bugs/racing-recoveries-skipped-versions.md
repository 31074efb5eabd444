# Two copies of a recovery made the new table skip versions

Fixed. Broke the promise of versions without gaps.

**Found by** the author, by reading.

**How it showed.** While a damaged table was replaced, one copy of the last request published version 7, and the other then moved the table on to 11.

**Cause.** The second coordinator remembered versions that the store had lost, and a damaged log takes no seal that would order the two.

**Fix.** The first copy stores its number in the recovery's folder, and all use it.

**Test.** `RecoverTest.soTheyDoIfOneKnowsMoreOfADamagedTable`.

**Cost.** Two requests, when the old table is damaged.
