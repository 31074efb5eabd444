# After an upgrade, a lagging table is still served 0.5.0's manifests

Open.

**Found by** a model tester of the fixes to manifests.

**How it shows.** A table with `iceberg.lag` was loaded under 0.5.0. After the upgrade Polars still [misses rows beside a negative decimal](polars-lost-rows-beside-a-negative-decimal.md). By reading, that lasts until the lag after the next commit, or the end of the manifests' generation.

**Cause.** A stored publication's key does not say which release wrote it.

**Next.** Put a revision of the manifests' form into the key, in a way that lets no load go back while both releases serve.

**Test.** None yet.
