# A team's credentials could not run `verify --data` on a table with keys

Fixed.

**Found by** a model tester (`teams/02`).

**How it showed.** With a policy for `STORE/finance.*`, the command failed on a listing of `_catalog`.

**Cause.** Plans list no keys, so the command opened the whole store and looked the table up.

**Fix.** It reads the log that the coordinator's description names.

**Test.** `DescribedLogTest`.

**Cost.** None.
