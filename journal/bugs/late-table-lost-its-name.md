# A table that an old command had just imported could lose its name

Fixed. Broke B3 and R2.

**Found by** a model tester of the [fix that serves such tables](old-import-after-the-migration.md).

**How it showed.** An `import` of format 2 was confirmed in an upgraded store. Before anybody had read or listed the table, a rename gave its name to another. A drop answered `not_found`, and the next read served the table.
In a test, the loss of its last slot also went unnoticed.

**Cause.** Only reads and listings gave it its record, and no milestone.

**Fix.** Every change of a name looks for such a table first, and the record comes with a milestone.

**Test.** `MigrationTest.suchATableKeepsItsNameFromOthers`, and the two after it.

**A changed judge.** With the fix, seed 69 of `SimulationTest` broke `ONLY_A_LOST_TABLE_IS_CORRUPT`, though its trace has no late table. A drop's coordinator dies between the seal and the record, a plan begins,
and the folder is removed by hand. The judge already held that this undoes the drop and loses the table, so `corrupt` is right. But it judged the plan by the drop. It now counts only drops that have their record. The seeds are unchanged.

**Cost.** A change of a name that has no record looks into its folder once more.
