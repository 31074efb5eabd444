# After the upgrade, a repeat was refused for its partition spelling

Fixed. It came with [the check of spellings](partition-spellings.md). Breaks C3.

**Found by** the independent test of the upgrade.

**How it showed.** 0.2.0 had accepted `2026-01-01T08:00Z`. The same bytes with the same key then got "Nothing was
written".

**Cause.** The spelling was checked before the key.

**Fix.** Actions whose key is known are read without that check, and only compared.

**Test.** `FittingActionsTest.aRepeatIsKnownInASpellingThatOnlyEarlierReleasesAccepted`.

**Cost.** None.
