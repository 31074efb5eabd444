# Renaming a table

A rename changes two names, and a store decides only one object at a time. The table must keep its versions, so unlike a
[recovery](catalog.md) it cannot begin a new log. The options were weighed by reasoning.

| The commit point | Outcome |
| --- | --- |
| The old name's next record, with nothing in the log | A drop whose seal is written but not published could lose that race, and the new name would get a sealed log |
| A seal that only says "this name has ended" | After a second rename, a process that slept through both would no longer find its own name there |
| A seal that names the one record which may serve the log next | Chosen. Every later state shows any other record that it has ended, also when a table returns to its first name |

The new name is reserved first, or the table could lose both. A renamer may then die, and no clock may free the name.

| Whoever wants a reserved name | Outcome |
| --- | --- |
| is refused | The name is lost until someone repeats the rename |
| finishes the rename | A table would lose its name days after a failed command, through somebody else's create |
| cancels it in the table's log | Chosen. The log orders that against the seal. The state keeps only the slot, so one cancellation voids all renames under way |

Two things had gone by name. Milestones now stay under a table's first name, or a rename would hide a lost tail. And the roll call told logs
apart by incarnation, which is empty for all tables of format 2; it now uses the log's path.

`RenameTest` interrupts a rename at each step in the store with a crash, a create, a drop, another rename and its own copy, and a commit with two renames.
