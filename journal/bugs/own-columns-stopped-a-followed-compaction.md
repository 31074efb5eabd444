# A table with columns of its own could not follow a compaction

Fixed. Breaks D3.

**Found by** the model that tested [the following of compactions](delta-vacuum-after-import.md).

**How it showed.** A table added a column, and Delta set a property and compacted. The import said that Delta's columns had changed, and advised dropping the table.

**Cause.** After any change of Delta's metadata, it compared Delta's columns with the table's newest ones.

**Fix.** It first compares them with those of the last import. If that version has expired, it refuses as before. Since then, [an added column is refused again](followed-compaction-empties-a-column.md), with its true cause, but only in a table without spares.

**Test.** `LogReplayTest.compactionsAreFollowedUntilDeltasColumnsChange`.

**Cost.** Such a run reads the table's history back to the last import.
