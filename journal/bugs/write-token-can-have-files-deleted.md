# A `write` token can have any file in a table's folder deleted

Open, and no fix is possible within the roles. Listed as known bug 13.

**Found by** the author of the roles, who documented it.

**How it showed.** By reading: commit the path of a file that someone else has put in the table's folder, remove it, and wait for the retention and an administrator's vacuum.

**Cause.** That is also what a writer does with its own files. It stores them with the store's credentials, and commits them by name. The store does not tell a coordinator who wrote an object, so the two cannot be told apart. The same token may remove every live file of the table.

**Limits.** Nothing outside the folder, under `_ledgerline/` or behind a symbolic link is deleted, nor anything before the retention has passed. Until then `history` shows both commits, and `vacuum --dry-run` lists the file first. No promise is broken.

**Test.** `StoreDatesTest.aStrangersFileSurvivesBeingAddedAndRemoved`, expected to fail.
