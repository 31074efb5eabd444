# With a lag, a load went back behind another engine's

Fixed. Listed as manifests/07.

**Found by** an independent model tester.

**How it showed.** PyIceberg read two rows, and Spark then read one.

**Cause.** Each kind of client has its own manifests, and looked only at its own pointers.

**Fix.** A version is marked in the store before it is served, and no publication below the highest mark is served. A kind that has none is given the marked version while that lasts, and manifests are written ahead for all busy kinds together. Otherwise each would keep making the others wait.
The pointers keep their names, so each kind still never goes back beside a coordinator of 0.5.0.

**Test.** `ManifestLoadsTest.noKindOfClientIsServedAnEarlierVersionThanAnotherHasHad`.

**Cost.** A listing and a read for each load that lags, and a write for each publication. Kinds that load at different coordinators can wait for each other's versions.
