# `update` dropped a time's offset inside a struct or list

Fixed. Breaks W10.

**Found by** an independent model tester (`verification/finds/clients/26`).

**How it showed.** `--set "stop = {'seen': '2026-12-01 08:00:00+02'}"` stored 08:00.

**Cause.** Only the cast of a single constant was judged.

**Fix.** `BoundCast` takes a cast apart by the members of lists, structs and maps, and by the branches of `CASE` and `coalesce`.

**Test.** `ExactLiteralsTest.aTimeKeepsItsOffsetInsideANestedValue`.

**Cost.** None.
