# Joins with large key sets outgrew the heap

Fixed. Listed as budgets/02. Breaks B1, L1 and Y9.

**Found by** an independent model tester.

**How it showed.** Two plans with sets of 5M values, on 60M files without keys, ended or hung a coordinator of 256 MiB.

**Cause.** The join halves the set, and each level held a bitmap of the whole table. The result, and each plan's copy of it, were not reserved either.

**Fix.** A join works on sections of a million rows, in batches whose memory it takes first from an allowance. It holds values up to a number of bytes.
Results are cached and stored by section. The rows that a plan keeps come from a second allowance, and spill when that is full.
A commit by a key set that finds over 16,384 new files at its turn, in runs of any size, goes back to prepare, so that the join is not made in the sequencer's serial step.

**Test.** `KeySetPlansTest.aRunOfSeveralSectionsIsJoinedInCountedMemoryAndItsRowsSpill` and `LongJoinTest`.
In one run on loaded cores, the two plans that showed the bug took 90 s, with a peak of 207 MiB.

**Cost.** A join by bounds may read the set once for each section, and stores an object for each. A join that waits 10 s for memory gets `busy`.
So does a commit that has been sent back five times, and still has that many files to join.
