# Conditional merges, updates and limited tokens

## Merges

A late correction overwrote a newer one, since `merge` updated every match. And a feed of changes could not be applied at all: it repeats keys, and marks deletes in a column that the table lacks.

| Option | Verdict |
| --- | --- |
| Accept SQL's `MERGE` statement | DuckDB gives a syntax tree only for `SELECT`, so this needs a parser of our own. Spark offers it already |
| A flag for each behaviour | Each pair of flags needs a rule |
| **Three conditions: delete, update, insert** | Chosen. The flags are constants in them, and the plain upsert is `false, true, true` |

A match that fails its conditions still counts as matched, or its source row would be inserted as a second row of that key. Its file is not rewritten, but it was planned, so a rival's change of it is a conflict.

A column that only the source has is accepted when an option names it, so that a misspelt column is still refused. Reading it as text would have been simplest, but `--newest-by` would then put 9 after 10. It gets the type that a new table would give it.
Rows that tie are not settled by their place in the file, since a file made by parallel tasks has no order. Exact repeats collapse, and other ties are refused.

The work that workers lease has a new name. An older worker thus fails on it, instead of perhaps applying it without its conditions.

## Tokens

An ingest worker's token could empty every table. Whether a path is new is known only in the sequencer's turn, so the limit travels with the commit. It costs the look-up that every commit makes, and one in the removal records.
A limited token is refused every route that names no table, unless the route declares that it tells nothing of other tables. So a new route is closed until someone has thought about it.
Admin tokens cannot be limited, since coordinators accept them for calls that reach any table.
