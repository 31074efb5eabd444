# An upgrade revived a dropped table's claim, and vacuum deleted live files

Fixed. Listed as operator/11. Breaks K7 and O8.

**Found by** the independent test of the operator's tools.

**How it showed.** Format 1 had a vacuum cut off, the table dropped and created again, and files committed under the old names. After the upgrade, vacuum deleted them.

**Cause.** Format 1 ended claims at a drop. The next release kept them, also when it replayed format 1's entries, and vacuum finished a left claim without looking at its paths.

**Fix.** A drop or create without a key, which only format 1 has, ends the claims as it did. Since roots may already hold a revived claim, vacuum also leaves out of any left claim the paths that are live or in a removal record, and so does a lasting claim that takes in spent ones.

**Test.** `VacuumRacesTest`: `aDropOfFormatOneEndsTheClaims`, `aLeftClaimTakesNoFileThatARetainedVersionLists` and `aSpentClaimOnLiveFilesDoesNotStopTheNextLastingOne`.

**Cost.** A left claim is copied to a spill and looked up once. `verify --data` lists files that were already deleted.
