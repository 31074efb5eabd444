# Slow Iceberg readers of a wide table with a lag killed the coordinator

Fixed. Listed as limits/04.

**Found by** an independent model tester.

**How it showed.** 150 slow clients of a table whose load is 1 MB ended a coordinator of 256 MiB.

**Cause.** A load that found no room for its reply waited in a lane with that reply in hand, uncounted.

**Fix.** The reply is sent as soon as it exists, or dropped. The load then waits for a place among the streams, holding nothing, and looks again, as other reads do.

**Test.** `RoutesAtTheirLimitsTest`, for `icebergManifestsLoadTable`.

**Cost.** Such a load looks at the table twice.
