# `explain` left key sets out, and miscounted the live files

Fixed. Listed as plans/02. Breaks R17.

**Found by** an independent model tester.

**How it showed.** With a set that matched 2 of 100 files, it told of 2 live files and no term.

**Cause.** It saw only the runs that the set had already narrowed.

**Fix.** `NarrowedFiles` knows the runs before and after, and a term for each set, and makes the explanation. The join stays a step before pruning:
it runs plans of its own and waits for locks and memory, which a term that is judged on the cores must not.

**Test.** `KeySetPlansTest.anExplanationCountsAllLiveFilesAndNamesTheSet`.

**Cost.** None. A set's term counts no pages or blocks, since its join is shared by all its uses.
