# False statistics or keys hide rows

A limit: the input is false, and no plan can tell. Listed as J16.

**Found by** the author.

**How it showed.** After a commit states a maximum of 5 for a file that holds more, `amount > 5` misses the row.

**Cause.** A plan believes what the writer committed, and nothing opens a file that it rules out.

**Why it stays.** Only a file's rows can refute its statistics, and a commit may list millions of files. Comparing footers in the workers, as the review suggests, was not tried: plans would be wrong until a worker came, and stay so where the footer is false too.
Ledgerline's own writers, `--register` and rewrites work them out from the file. `verify --data` finds false ones.

**Second reading.** An independent model reviewer finds that the argument holds. The premise is the API's contract: statistics and keys are believed, and a plan holds exactly the files that they cannot rule out.
So the plan that the test wants would break the contract. Nor can a commit always be checked, since its file need not be stored yet.

**Third reading.** Another independent model reviewer found no fix either. A check at the commit sees only the footer, which can be false too.
Ignoring statistics until a worker has read the rows would be right. But it breaks the promise that a plan holds exactly the files which they leave, and ends pruning where no worker runs.

**Test.** `DamagedFilesTest.aFalseMaximumHidesNoRow`, which is expected to fail.
