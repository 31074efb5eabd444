# Many files failed on a slow link

Fixed. Listed as faults/06.

**How it showed** A query of 32 files of 0.5 MB failed on a sound link of 10 Mbit/s. The same rows in one file passed.

**Cause** Each of 32 transfers had a deadline as if it had the link alone.

**Fix** After a timeout, a data file's transfer asks the store a small question, as whole reads did already. If the store answers, the
deadline is multiplied by the number of files that the process is transferring. A silent store fails as soon as before.

That mended downloads, and two wrong guesses then showed in uploads over the same link. The question was about the file's own key, which MinIO
keeps locked while the abandoned upload trickles in; it is now about an absent key. And 32 uploads of 1 MB lay in their sockets' buffers for
longer than the 15 s that a socket may be silent, so all failed together seven times. Failed transfers are now repeated two at a time.

Judged by reading: a deadline on progress cannot see an upload that lies in the socket's buffer. Fewer transfers after a timeout need several failed
rounds to find their number, and starting with few slows every short query.

**Test** `AttemptsTest`.

**Cost** On such a link each file's first attempt is wasted, which at worst doubles the bytes. A transfer that stalls after the store has answered is waited for up to 32 times as long; a download still ends after 15 s without a byte.

Single runs over 10 Mbit/s on a busy machine: an `append` of 16 MB took 49 s against the link's 13, and an `optimize` that moves 64 MB took 94 s against 52.
