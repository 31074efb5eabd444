# Commits that each fit under the spill cap got `spill_cap_exceeded` together

Fixed. Listed as stress/08, and as budgets/03 (J43). Breaks L2.

**Found by** the independent stress test. An independent model tester showed it beside an index build.

**How it showed.** Two commits with 30 MiB of spills each, under a cap of 48 MiB, often both got 507, which clients do not repeat.

**Cause.** The disk's accounts knew only the sum of all spills.

**Fix.** They know which request each spill was opened for, and the spills of upkeep, such as index builds and compactions. Work that would fit without the others gets `busy`.

**Test.** `LocalDiskTest.aSortThatWouldFitAloneIsToldToTryAgain` and `aCommitThatUpkeepCrowdsOutIsToldToTryAgain`.
`aCommitThatAnotherRequestsScratchFilesCrowdOutIsToldToTryAgain` now opens its spills for two requests, as a coordinator does; as an expected failure it named none.
`oneThatItsOwnFilesCrowdOutIsNot` shows the reverse, in which a request with two sorts got `busy` for ever.

**Cost.** A commit that can never fit may get `busy` first, while other work spills.
