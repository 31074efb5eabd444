# The Iceberg catalog pruned nulls and NaN under NOT

Fixed. Listed as reports/14.

**Cause** `not lt` was turned into `gt-eq`. In Iceberg's `format/expressions-spec.md` (f7ea0116) a term is true or false, and a comparison
with a null or a NaN is false, so its negation holds.

**Fix** A negated comparison keeps the files that may hold a null or a NaN. The clients differ from each other, so the plan serves all of them:

| | null under `NOT (kg < 5)` | NaN under `NOT (kg > 5)` | NaN under `kg > 5` |
| --- | --- | --- | --- |
| The specification, and PyIceberg's evaluator (f7c2cb6c) | kept | kept | dropped |
| Java's `Evaluator`, which orders nulls first and NaN last | dropped | dropped | kept |
| The plan | kept | kept | kept |

**Test** `IcebergFilterTest`, for each operator but the prefix tests, which were right. An older test had asserted the wrong answer for a null partition.

**Cost** `NOT (kg > 5)` keeps every file of a floating-point column that has no maximum.
