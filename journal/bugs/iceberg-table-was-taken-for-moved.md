# An Iceberg table with its metadata elsewhere was taken for a moved one

Fixed. It was refused, and could have been imported from an old copy's files.

**Found by** a model tester, with `write.metadata.path` in another folder named `metadata`.

**Cause.** The import guessed a move from where the metadata file lay.

**Fix.** It takes the places that the metadata states, as Iceberg's readers do, unless `--moved-to` gives another. A missing manifest list names that option.

**Test.** `IcebergImportTest.aTableWhoseMetadataLiesElsewhereKeepsItsOwnFiles` and `aTableCountsAsMovedOnlyIfItsNewPlaceIsGiven`.

**Cost.** A moved table needs the option.
