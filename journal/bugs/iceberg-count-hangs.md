# Spark with Iceberg hangs on a count of files without ids

Open, in Iceberg 1.12. Listed as J31.

**Found by** the author, while timing the engines.

**How it shows.** `count(*)` never ends on 1,000 or more files that are served with the empty delete file.

**Cause.** Spark stops counting from metadata at the first delete file, and closes the plan. That does nothing: the workers, which the whole process shares,
wait for ever to put the other tasks into a queue of 1,000.

**What was weighed.**

| Option | Why not |
| --- | --- |
| Turn the counting off | It is a setting of the session or the read, `aggregate-push-down`, and no table property |
| Refuse the plan | Its request is that of `SELECT *`, which works |
| Send the delete file with only the last tasks | Readers by position would give wrong rows before they failed |
| Send all tasks as one page, so that only one worker waits | Each count would still keep a worker for ever, and the pool has one for each core |
| Stop the workers by a page that fails late | A reader that is only slow would fail too, and cannot be told from one that has left |

**Test.** `StockSparkTest.aPlanThatIsLeftAtItsFirstDeleteFileFreesItsWorkers`, expected to fail.
