# After `ADD JAR`, a dynamic overwrite emptied the other partitions

Fixed.

**Found by** a model tester.

**How it showed.** A second session's dynamic `saveAsTable` of day 1 removed days 2 and 3. So did one in a `foreachBatch`, and some spellings as a session's first statement.

**Cause.** The catalog gave its rules to the session that was active when Spark made it, which need not be the statement's. Without them Spark plans to replace the whole table, and the write obeyed.

**Fix.** [The write checks the running plan](../spark-partial-overwrites.md#failing-safe), and refuses one that could mean less than it says. Every load and write adds the rules to the active session, so a second try runs.

**Test.** `FailSafeOverwriteTest` runs 19 spellings after an error, and with a late jar as a first statement, in a second session and in a batch.

**Cost.** After `ADD JAR`, a partial overwrite that is its session's first use of the catalog may be refused once.
