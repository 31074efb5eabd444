# Spark dropped a statement's options

Fixed. Breaks E17, E3, E7 and G1.

**Found by** an independent model tester.

**How it showed.** On Spark 4.1.2, `INSERT OVERWRITE t WITH (readVersion = 1) SELECT … FROM t` removed another writer's append. So did any write through a temporary view.
`readChangeFeed` on a view gave the whole table, and a statement that named both a table and its feed failed. A statement that changed nothing passed an outdated `readVersion`.

**Cause.** Spark resolves a name once in a statement, with the options of its first mention, and gives a view's options to no table. The connector only judged those that reached it.
Without a commit, the coordinator had nothing to check.

**Fix.** `StatedOptions` resolves each mention that has options by itself, before Spark does. A write's options reach the table behind a view. A read's are refused on a view.
A frame's `insertInto` loses its options before there is a plan, so it is refused for a view. The connector checks an empty statement's `readVersion` itself.

**Test.** `StatedOptionsTest`. Spark 4.1.4, which the tests run on, keeps a target's options by itself, so that case loses rows only on PySpark 4.1.2.
`aTargetHasItsOptionsBeforeSparkResolvesAnyName` checks the rule's own work, and fails without it on 4.1.4 too.

**Cost.** `insertInto` on a view must become `writeTo`, or name the table. Another catalog's table is loaded again if its mention has options.
