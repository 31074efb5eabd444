# A table that an old command has just imported can lose its name

Open. Breaks B3 and R2.

**Found by** a model tester of the [fix that serves such tables](old-import-after-the-migration.md).

**How it showed.** An `import` of format 2 was confirmed in an upgraded store. Before anybody had read or listed the table, a rename gave its name to another. A drop answered `not_found`, and the next read served the table.
In a test, the loss of its last slot also went unnoticed.

**Cause.** Only reads and listings give it its record, and no milestone.

**Fix.** Not made yet. Looking for such a table in `NameChanges.holderOf`, and recording a milestone, mended all three. But seed 69 of `SimulationTest` then broke `ONLY_A_LOST_TABLE_IS_CORRUPT`.
Its trace shows no late table. A drop's coordinator dies after the seal and before the record, a plan begins, and the folder is removed by hand while it waits. `corrupt` is then right, but `Generations.refusedPlan`
goes by the tables that counted as dropped when the plan began. So the judge seems wrong. Mending it needs a second reader, and this fix waits for that.

**Test.** `MigrationTest.suchATableKeepsItsNameFromOthers` is expected to fail.
