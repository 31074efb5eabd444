# Vacuum against late deletes and wrong clocks

## A delete that lands late

Vacuum dropped its claim when the store's delete returned. But on S3 that call retries, and an attempt that timed out can
still arrive. A relay in front of MinIO held the first attempt. The file was written and committed again, the attempt was
let through, and the live file was gone. The simulation had late creates but no late deletes. With them, seed 7 fails.

| option | verdict |
| --- | --- |
| Drop the claim after a wait | Rests on a bound for delays, and there is none |
| Delete on condition of the ETag | The same bytes written again have the same ETag, and it costs a read for each file |
| Never drop a claim | Safe, but every path ever vacuumed is kept and probed by each commit |
| Keep the whole claim after any retry | Up to 16M paths for one timeout |
| **Keep the paths of the batch that was retried** | Chosen: 1,000 paths at most for a timeout, merged into the one lasting claim |

Every retry counts, even one after throttling. A proxy can answer 503 and still pass the request on, and a needless claim
only refuses names that should not be used again anyway.

A drop had the same flaw: it forgot the claims while a paused vacuum could still delete in the folder. Claims now survive it.

## A store that is emptied

With its catalog gone, a store gives `STORE/NAME` out again, and the next table knows nothing of the old one's claims. We had wrongly taken unique
locations to make release 0.3's aimed deletes needless. `CheckedDelete` brings them back for vacuum and cleanup.

| option | verdict |
| --- | --- |
| A unique folder for a name's first table too | Complete, but writers rely on `STORE/NAME` |
| Release 0.3's way: open folders and version ids, and for data files nothing in a plain bucket | Leaves Amazon without versioning, and a directory whose folders stay |
| List the ETags before each batch | Doubles vacuum's reads |
| Rename a file aside, look at it, and put a wrong one back | Closes the gap between two system calls, but hides a live file meanwhile, and for good after a crash |
| **Release 0.3's way, with the ETag from the listing or HEAD that judged the file, and each file's inode, date and size** | Chosen. Vacuum makes no further request on S3. Cleanup lists each batch once more, as in 0.3 |

Amazon's [guide](https://docs.aws.amazon.com/AmazonS3/latest/userguide/conditional-deletes.html) says that both kinds of delete compare the ETag, which was tried only on S3Proxy.
MinIO's source of February 2026 reads only a key and a version id from a batch (`ObjectToDelete`), and no condition in `DeleteObjectHandler`. A real MinIO agrees.

Release 0.3 had one more gap. If a bucket proved to be versioned only by a delete's answer, it listed the versions after its check. The batch now starts again.

### What no request can spare

| Store | An object is named by | No request can spare |
| --- | --- | --- |
| Directory | its open folder (on Linux), inode, date and size | a file that is replaced between two system calls, in a folder that stays |
| Versioned bucket | its version id | an object that is written while versioning is suspended, if the old one had no id either |
| Other bucket | its ETag | the same bytes; on MinIO, any object within 4 s of the check |

## A wrong clock

A coordinator whose clock was 30 days fast (under libfaketime) answered 410 for a version a second old, and vacuumed its
file. Reading the code showed more of the kind: keys expired, notes fell due, idle merges were abandoned and the horizon
jumped. A slow clock did the same harm from the other end, by dating a removal too early. The simulation did skew clocks,
but its check allowed whatever any machine's clock would allow. Against the true time, seed 2 fails.

| option | verdict |
| --- | --- |
| Use the time of the newest commit as "now" | A quiet table never expires anything, and a fast sequencer writes that time itself |
| Count monotonic time since a coordinator first saw the removal | Needs no wall clock, but every restart begins the week again |
| Have a majority of coordinators agree | There may be only one |
| Use the store's clock alone | Moves the single point of failure |
| **Begin by the later of the coordinator's and the store's clock, and end by the earlier** | Chosen. It costs one request for each table in ten minutes |

Two wrong clocks still end a period early, and a directory on the coordinator's own machine has no second clock. A
sequencer with a fast clock still dates commits in the future, which delays vacuum until that date.

## The details as built

Retention is a span of time, so some clock must measure it. Ledgerline uses two: the coordinator's and the store's. A
commit is dated by the later of them. Versions, removal records, idempotency keys and writers' notes expire only when the
earlier of them has passed the end of their period. So one wrong clock can lengthen a period, but shortens it by two
seconds at most, since S3 tells whole seconds.

A process can stand still after it has dated a commit. So before anything counts as expired, the store's own date of the commit's
slot must be as old, unless the table has been copied since.

The store's time is the `Date` of an S3 reply, or the modification time of a new file in a directory, read every ten minutes
for each table. A local directory has the coordinator's own clock, and a read-only one has none.

A step of either clock under a running process counts for nothing, unless it brings that clock to the other's time. The process
counts on monotonically, and logs a warning. If the new time is the right one, restart it. Leases, idle merges and the horizon use
monotonic time alone.

A period begins once its slot, and all before, are stored. On a directory it must also have been measured by a machine's uptime, in stretches that are stored. Time between two stretches does not count.
