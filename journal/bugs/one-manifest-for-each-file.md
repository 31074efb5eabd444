# One Iceberg load of a table with a long schema filled the store

Fixed. Listed as limits/02.

**Found by** an independent model tester.

**How it showed.** One load of 2,000 files stored 890 MB of manifests.

**Cause.** A manifest counted as full at 384 KiB, with its header, which holds the schema. So beyond that size each file got a manifest of its own.

**Fix.** Only entries count, and they must outweigh the header. The header has no comments, which readers take from the table's metadata. Manifests on their way to the store are bounded by bytes and not by number.

**Test.** `ManifestLoadsTest.aLongSchemaIsNotStoredOnceForEachFile`, with long comments and with long names.

**Cost.** None known.
