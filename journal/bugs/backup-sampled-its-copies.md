# A repeated backup was confirmed although a copy was gone

Fixed.

**Found by** a model's review of the promises.

**How it showed.** Of a table with over 10,000 files, a repeat looked for 10,000 of the earlier copies. One lost copy mostly went unnoticed, so each later backup named a file that it lacked.

**Cause.** A request for each of 60M copies seemed too dear, and only a lost folder was thought of.

**Fix.** Every copy is looked for, with its size. In a bucket one listing settles a thousand neighbours, and only a copy that it does not show is asked for. Damage within a copy of the right size still takes `--check`.

**Cost.** A `stat` for each file, or a listing for each thousand. Copies with fewer than 16 in their folder take a request each. Not timed.

**Test.** `BackupTest.inALargeBackupEveryCopyIsLookedFor`.
