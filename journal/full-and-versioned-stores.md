# Stores that keep versions, fill up or throttle

## Versioned buckets

The manual recommends versioning, and there a delete only adds a marker. After a minute of commits with a retention of 2 s on MinIO, the first 1,000 entries that f3ecdf3 left were 498 markers, 497 hidden versions and 5 objects.
A vacuum of three files freed none.

| option | why, or why not |
| --- | --- |
| Demand a lifecycle rule | Takes another permission to check, frees nothing for a day, and servers differ |
| Delete plainly, then remove what lies under the marker | A crash in between leaks the versions for good, since no listing shows them. A late plain delete also hides a new object |
| **List the versions, and delete each by its id, the latest last** | Chosen. A late copy cannot touch a new object, and an old version never comes to light |

The first marker in a reply tells that the bucket is versioned, so plain buckets need no new permission and no further request. The same run now leaves no marker and no hidden version.
The price is a listing for each batch, or for each file where they lie far apart. That was not timed. Restoring the bucket to a point in time now reaches only as far back as the table's retention.

## A full store

Vacuum must enter its claim in the log before it deletes, and cleanup its floor. Neither can on a full store. Deleting first would give up the argument for safety, so coordinators keep ballast.

The first version had one large object for vacuum and `alter`, and a small one for a takeover. It failed on a 24 MiB tmpfs that was filled again after each step: `alter` had spent the large one, and vacuum had nothing left.
Each of the three now has its own, and that test frees the store. A writer that takes the room within the same moment still wins, which is why the manual says to stop writers. A full S3 server was not tried.

## The check

Two creates in turn pass on a server that looks first and writes later. Eight racing creates caught a relay that behaves so. The check runs before a process's first write, in a decorator, so no command can forget it, commands that only read
need no right to write, and a full store is checked once it has room. Four races took 400 ms on a busy disk where the old check took 240, so a directory gets one.

## Throttling and checksums

Throttling counted as a failure, seven of which took 2.5 s. It now only lengthens the pause, up to two minutes. An `append` came through 20 s of `SlowDown`, where f3ecdf3 failed.

PUTs carry `Content-MD5` and not CRC32C, which is faster, because a server that does not know that header ignores it. It costs one more pass over each object. There are no multipart uploads, so each part of a run is one checked PUT.
