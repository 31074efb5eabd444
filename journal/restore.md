# A restore that is exact on a busy table

## The problem

A restore was worked out against one version and committed after a later one. The commits between were called "ordered
after it", but they had already landed, and the restore then overwrote some of their paths and left others. The simulation
missed this because its check had the same idea built in: it accepted a restore that was right for any version since the
request. Judged against the version just before it, seed 1 fails.

Two coordinators took about 65 commits a second that replace, add and remove paths, beside restores to version 1. The
machine was shared and busy, so the times are rough.

| store and restores | before: exact, wrong, refused | after | median time after | slowest commit before, after |
| --- | --- | --- | --- | --- |
| a directory, 60 small ones | 15, 27, 18 | 60, 0, 0 | 0.05 s | 0.78 s, 0.56 s |
| MinIO, 20 small ones | 0, 8, 12 | 20, 0, 0 | 0.14 s | 0.94 s, 0.64 s |
| a directory, one that removes 1M files while writers remove some too | 0, 0, 1 | 1, 0, 0 | 4.6 s | 0.07 s, 0.04 s |

## Options

Only the last was built and measured.

| option | verdict |
| --- | --- |
| Conflict if anything landed meanwhile | Exact, but at 50 commits a second a restore has 20 ms, and none on S3 would succeed |
| Catch up inside the sequencer's turn | Always succeeds, but reads and writes runs while reads wait for that turn too |
| Log "the files are those of version N" and no actions | Takes no time, but the feed of changes, removal records and conflict checks all need the actions, and N's runs may have been released |
| Keep stale removes, as an import may | Never rewrites a run, but the feed would remove paths that are not live |
| **Catch up outside the turn, and hold commits back for the last step** | Chosen. The turn compares two version numbers, and the hold is only for progress |

The cost is that a large run of removes is written again whenever a rival removes one of its paths, and commits may wait for
that. Bounded runs would help only where paths are clustered, so they were left out.

## Epochs

Epochs say which batches a table holds, so they belong to its version and a restore brings them back. That opened a new
race. While epochs only rose, a skipped commit could never land. Now a late copy of it could, after its sender had deleted
the files. So a skip is logged with its key, at the cost of a share in one slot. The simulation catches a restore that
keeps the epochs at seed 2. It did not catch a skip without its key in 40 seeds, so a test forces that race.

`append` used to find out about a skip by reading the version back, and Spark by asking first. Both now read the reply.

## Columns

A restore keeps added columns, and the command names them. Statistics, indexes and Iceberg's field ids go by a column's
position, and that is sound only while columns are appended. Taking one away would let a later column of another type
inherit its position, while retained versions still hold the old statistics.
