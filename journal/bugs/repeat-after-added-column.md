# A repeat was refused after a column had been added

Fixed. Listed as log/01 and record/01. Breaks C3.

**Found by** the independent test of the log.

**How it showed.** The same bytes with the same key got `bad_request`, "Nothing was written", while their files were
live.

**Cause.** The digest is of parsed values, and statistics of unknown columns are skipped. With the new column the text
had another digest, or did not parse.

**Fix.** A repeat is read by the columns of the version that its key has. If that version has expired, or the column
came while the first copy was on its way, the repeat's digest is worked out again for each number of columns that the
table can have had.

**Test.** `OneOutcomeTest`, the four tests of added columns.

**Cost.** A large commit looks for its key once more, before it is parsed. Small commits pay only when they are refused.
One case stays: statistics of the wrong kind for the new column, in a repeat whose first copy has expired or has not
landed yet, are a parse error.

**Tried and failed.** Leaving statistics out of the digest would have accepted other actions under a used key, and would
not have matched stored receipts.

The first form of the fix read runs of keys outside the repair of damage, so a damaged one made a commit `corrupt`. Seeds
58 and 86 of the simulation showed that.
