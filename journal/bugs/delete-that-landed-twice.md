# A delete that landed twice took a live file

Fixed. Broke K7, K9 and B3.

**Found by** an independent model tester, on MinIO without versions.

**How it showed.** Vacuum deleted `a.parquet`. The path was stored and committed again, and a proxy then delivered the answered delete once more.

**Cause.** One answer was taken to mean that no copy of the request was left.

**Fix.** A store tells for how long a delete can hit a later object. For S3 without version ids that is 40 minutes: Amazon and MinIO refuse a request whose
signed date is over 15 minutes from their own time, so two copies are accepted at most 30 minutes apart. The tombstone is held for that long, rounded up to
20 minutes, and refuses its paths. Afterwards a commit looks for the file, as before. The next vacuum rewrites it as a plain tombstone, and only that can be
forgotten, so `storedAfter` never vouches for a file that was stored within the hold.

| Option | Why not |
| --- | --- |
| Refuse every vacuumed path for good | A billion paths a year, which were [given up](../forgetting-vacuumed-paths.md) for good reason |
| Rely on the delete's ETag | MinIO ignores it, and the same bytes have the same one |
| Replace the file by an empty object, on condition of its ETag | The same bytes again, and an object for each path for good |

A server that accepts old signatures has no such bound, and needs versioning.

**Test.** `DoubledRequestsTest`, and `SecondCopies` in the simulation.

**Cost.** In such a bucket a vacuumed path gets `conflict` for 40 to 60 minutes. Its tombstone is written once more, and its day begins only then.
