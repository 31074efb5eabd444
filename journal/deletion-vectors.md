# Deletion vectors

## The problem

500 scattered corrections of a packed table rewrote all of it, and two corrections of one packed file conflicted.

## Where a vector lies

Only the chosen options were built. The others were judged by reading.

| Option | Why not, or why |
| --- | --- |
| Puffin files that entries point to | Any size, and Iceberg's readers could be served. But vacuum, backup, recovery and the sweep of lost attempts each get a second kind of file, each read another request, and PyIceberg goes by the path in the footer, which a recovery makes wrong |
| Inline, as a stream of the run | Chosen. Whatever copies an entry copies its vector, and the Delta export passes it on as it is. It needs a limit, 64 KiB, and the Iceberg catalog refuses such plans |

Long values broke three assumptions about memory. So the stream has no bounds, its strips may be shorter than a tile, and plans and feeds cut a chunk into steps by the vectors' cardinalities.

## Two writers in one file

| Option | Why not, or why |
| --- | --- |
| The loser joins the vectors and commits again | A merge's result cannot be replaced, and each writer would need the logic |
| The sequencer joins them | Chosen. It compares the entry that was read, the live one and the new one |

Disjoint deletes are not enough. A merge that leaves a match unchanged would have inserted that row, had the other's delete come first. So a writer states `byRow` only if it relies on no row that it leaves alone.

## Packing

Storing where each row went would let a later merge translate its deletes. But holds and turns already make packing commit after the merges under way.
So only the packer translates, from the sorted rows that it still has, and nothing is stored. A commit that read before packing and took no hold still conflicts.

## What failed

- Spark deletes the files that a refused commit adds. An add with a vector names a live file, so a conflict deleted that file. A test found this before the setting could be turned on.
- The connector's bundle held Spark's Roaring 1.3, and not the 1.6 that the code is compiled against. The root pom now fixes the version.

## Figures

One file of 4M rows and 144 MB in a directory. `merge` of 500 random rows, alternately, as whole commands on a machine with a load of about 30.

| | without | with |
| --- | --- | --- |
| bytes written, the log included | 144,063,769; 144,063,763; 144,063,114 | 37,858; 38,819; 39,820 |
| seconds | 4.5; 4.0; 5.6 | 3.5; 5.2; 6.2 |
| seconds for a query that sums two columns afterwards | 2.5; 1.9; 2.1 | 2.4; 2.3; 2.1 |

The time did not fall. The command still checks and reads the whole file, and the noise exceeds any difference. Delta on Spark was not timed beside it.

**Tests** `DeletionVectorModelTest`, `DeletionVectorsTest` in `rows` and in `spark`, `DeletionVectorsIT`, `test_vectors.py`.

## The rules for writers

`merge`, `update`, `delete` and Spark's statements then write vectors. They still rewrite a file if over half of its rows are deleted, if it has no `numRecords`,
or if its vector would pass 64 KiB, which is about 32,000 scattered rows. `optimize` rewrites files that have lost a twentieth of their rows.
Automatic upkeep does that only for small files. Until then, deleted values stay in the store, unless you [erase](../docs/erasure.md) them. A large file loses its [keys](../docs/keys.md#files-without-keys) when it gets a vector, until a worker has read them again.

Changes of different rows of one file both commit. They conflict if one rewrites the file or adds a file that may match the other's condition.
So does a merge that can insert but leaves a match unchanged, and a Spark statement that rests on another read of its target. The commands then start again.

Packing waits for the merges under way, and marks their deleted rows in the files that it has already written.
