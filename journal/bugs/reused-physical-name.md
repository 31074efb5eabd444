# Under mapping by id, a dropped column could be read for a new one

Fixed. Listed as a lead on other formats. Breaks D6.

**Found by** the author, by reading.

**How it showed.** Only in a log that was edited for the test: a field has a new id and an old field's physical name.
Delta gives null there, and a reader by name the old values.

**Cause.** The import checked that each known id has its name, and not that each known name has its id.

**Fix.** Such a file is refused, at any depth.

**Test.** `DeltaOnSparkTest.underMappingByIdADroppedColumnWithACurrentPhysicalNameIsRefused`.

**Cost.** None.
