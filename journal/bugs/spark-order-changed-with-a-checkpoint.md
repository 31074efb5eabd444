# A checkpoint changed the order of a version's rows in Spark

Fixed. Shown by `verification/finds/clients/60` and `61`.

**Found by** an independent model tester.

**How it showed.** An overwrite after `repartition(4, rand(7))` lost some rows and doubled others, if its version was checkpointed and an executor then died. The halves of a `randomSplit` overlapped.

**Cause.** Tasks read files in the plan's order, which a checkpoint changes. Spark expects a repeated task to give its rows in the same order.

**Fix.** The driver and the tasks sort their files by path.

**Test.** `FileOrderTest`.

**Cost.** Each list of files is sorted.

**Not checked.** The order of files in a feed of changes. [The bounds of a large plan's ranges](splits-moved-with-a-checkpoint.md) moved too.
