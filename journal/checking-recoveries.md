# Checking backups and recoveries from outside

**Problem.** The outside check dropped and created a table, but never removed a folder, ran `backup` or `recover`, or read a data
file of a name that had changed hands. The simulation does these in one process, with the product's own types.

## Design

| Choice | Other option | Why |
| --- | --- | --- |
| A fourth table with rules of its own | Recovering one of the three | Their rules need one log without gaps, and would have had to be weakened |
| Replay from the first plan, and believe the next plan after an unexplained version | Demand the whole log | A removed folder takes its last versions along before any follower reads them. Acknowledgements stand in for most |
| Successive tables use the same paths and sizes for other bytes | Unique paths | An incremental backup that trusts a path, or a late delete, would pass |
| A command is harmed some time after its first trace in the store | At a share of its usual time | Much of a small command's time is the JVM's start, which varies with the load |
| The sequencer is paused across changes only with `--pause-sequencers` | Always | Faults then overlap, and the 3 s cannot be judged. Without the option, 12 of 17, 6 of 14 and 11 of 18 tables still came amid a fault |
| The AWS SDK, to store and remove files | MinIO's own folders | Those are not what a user's tools touch |

A commit without the table's id goes only to tables whose folders are never removed. The product knows it for a stray by finding
its file in the old folder, and promises nothing once that is gone.

**Wrong guess.** The first runs reported four recovered tables that began empty at version 0. `append` had created them, in the gap between
a drop and its recovery. The race stays in the load, and the judge now knows that way of making a table.

## Planted faults

Each was built into the product, in three builds, and found by one run of 80 to 100 s on a directory.

| Fault | Broken promise |
| --- | --- |
| `recover` leaves out one file in ten | recovered files: missing |
| `backup` trusts an earlier copy of the same path and size | recovered files: other bytes |
| `recover` takes the oldest backup | recovered entries |
| versions go on from the backup's | recovered versions |
| the backup's keys are not recovered | kept commits: landed twice |
| files in an earlier table's folder are not refused | kept commits: wrong table |
| `recover` replaces without `--replace` | holders of a name |
| coordinators do not look for a later catalog record | holders of a name; soundness |

`RecoveryRulesTest` gives the judge small histories with one thing wrong.

## Found in the product

- The repeat of a commit that had landed got `bad_request`, "Nothing was written", if its file had since been vacuumed and an earlier
  table's folder had that path. A client that obeyed would have doubled its rows. The key is now looked at first.
- `backup` and `append` blamed only the machine's mounts when the table's folder had been removed. The judge had also expected `corrupt`
  from such an `append`, and now accepts `not_found` if it names the very folder that was removed.
- A `backup` whose log was being removed said "There is no version 12; the newest is 10". It now asks the coordinators, which name the damage.

## A rule that was replaced

A command on real rows could report an unknown outcome only after a minute of trying. Writers now look for their files before each
attempt ([why](bugs/write-across-a-replaced-folder.md)). If the first attempt goes unanswered and vacuum takes a file, the writer cannot
repeat it, and says at once that the outcome is unknown. That is true, and broke the rule in two of the first three runs on a directory.

Resending would give a sure answer here, but would commit a version without its files after a restore by hand. So the rule now allows
exactly this case: `append` or `optimize`, a backdated note, a fault, and a message that names the file and says that the attempt was not sent.
Its rows must still be there once at most, and no version may list the missing file.

One run flagged an `append` that exited with 6 because the check had removed its table's folder while a coordinator was cut off. The answer was true, and the drop came only after the command had ended, which the rule had not foreseen.
The rule now accepts that status if the message names a file of that very folder, and the folder was removed. The same history was judged again.
