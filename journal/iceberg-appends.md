# Appends from Iceberg's own writers

## The problem

Kafka Connect, Flink and PyIceberg could not write a table. They speak Iceberg's REST protocol, in which a commit swaps one list of
manifests for the next. A table here has no manifests, and a swap makes writers conflict: a stock PostgreSQL catalog gave 300 writers 9 commits a second
in an earlier trial.

## The list

| Option | Why not, or why |
| --- | --- |
| Real manifests | 5 to 37 GB at 60M files, to be rewritten as files are removed |
| An empty list | Overwrites double rows and deletes do nothing, silently |
| [Entries](bugs/iceberg-incremental-reads-gave-no-rows.md) that name missing manifests | Chosen. An append copies them unopened, and all else fails on a name that gives the reason |

## Refusals

Spark deletes its data files on any 4xx. Its HTTP client repeats a commit after a 503, so a repeat of a commit that landed must never get a 4xx.
Yet by then the manifests may be gone, the table may have opted out, or the token may be revoked. And a refusal of one copy must stop another that is still on its way.

| Option | Why not, or why |
| --- | --- |
| Look the key up, then refuse | The other copy may land just after the look |
| Never answer 4xx | Safe, but a bad file becomes "outcome unknown" |
| Send each refusal through the sequencer, under the append's key | Chosen. The first decision stands for all copies |

Even that [allows no deletion](bugs/iceberg-refusal-deleted-committed-files.md). Errors keep their status, but Java's client goes by their body,
which names an exception after which it keeps its files.
A refusal is also not final if keys have been forgotten since the writer's version.

The key is the snapshot id with the UUID in the list's name. By arithmetic, the id alone would collide on one day in 10,000 at 500 commits a second.

## Streams

A stream's mark rides on the epochs that the log had, so checkpoints, restores and backups carry it.

The first plan was to skip a Flink checkpoint whose number is not above the last. A job that starts afresh under a fixed id counts from 1 again, and its rows
would have been dropped silently. Flink and Kafka Connect repeat the same files, so paths decide for them: all live is a repeat, and some live or any removed is a conflict.
Only Spark, which writes a batch anew, is skipped by number.

## Footers

Manifests have statistics, but say nothing of a file's real types or names, and their bounds ignore NaN. So each footer is read at the commit, and
gives the statistics. The manifest adds only its NaN counts.

Iceberg has no `byte` or `short`, and stores them as integers, which Spark would cut silently. Such a column now fits if its bounds do.

Plans read every footer, 28 s for 8,925 files.

| Option | Why not, or why |
| --- | --- |
| Check a sample | Misses the one wrong file |
| Know our own files by their names | A copy from another table has the same name |
| Store the checked rows beside each run | Every compaction would have to carry them |
| A bit in the entry, set by whoever has just checked the footer | Chosen. It survives compaction, restore and backup, and costs no space |

Files without the bit are still read, 64 at a time instead of 16. Neither was timed on a distant store; a test shows that files with the bit are not opened.

## Rate

`AppendRate` in `verification/ingest-test`: 300 Java writers, 500 commits a second offered, ten files each, one coordinator with 1 GiB and four cores,
a directory in memory. Single runs of 50 s on a busy machine, of which the second half counts.

| Build | Table | Commits a second | Peak RSS |
| --- | --- | --- | --- |
| First | 3M files, 40 columns | 278 | 915 MiB |
| Snapshots written as text, and files parsed in batches | the same, with the profiler on | 229 | 1,014 MiB |
| The same | 60M files, 3 columns | 277 | 1,007 MiB |

That guess gained nothing. The profile then showed loads taking 68% of the time: a Java writer's refresh does not ask for the short list, and so got 1,000 snapshots
before each commit. A client that has appended now gets 100.

With that, on the 60M files and on cores shared with other work, a cold coordinator took 28,909 commits in 60 s, and none failed. It did 637 a second in the
second half, while it caught up, so waits were still 8 s. Peak RSS was 916 MiB, and processor time fell from 13 ms a commit to 6.5, compilation included.
A second run, in which other work left the coordinator about 2.4 of its cores, did 342 a second. No run has had idle cores, and PostgreSQL was not timed beside these.
