# Commits that each fit under the spill cap got `spill_cap_exceeded` together

Fixed. Listed as stress/08. Breaks L2.

**Found by** the independent stress test.

**How it showed.** Two commits with 30 MiB of spills each, under a cap of 48 MiB, often both got 507, which clients do not repeat.

**Cause.** The disk's accounts knew only the sum of all spills.

**Fix.** They know each commit's sort. Work that would fit without the other commits' sorts gets `busy`.

**Test.** `LocalDiskTest.aSortThatWouldFitAloneIsToldToTryAgain`.

**Cost.** A commit that can never fit may get `busy` first, while another sorts. Spills of checkpoints, compaction, `verify` and vacuum have
no owner in the accounts, so work that they crowd out still gets `spill_cap_exceeded`.
