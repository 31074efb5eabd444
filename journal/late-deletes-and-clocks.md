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
