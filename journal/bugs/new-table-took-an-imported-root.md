# A new table took the folder of another's imported files

Fixed. Broke the promise never to change an imported root.

**Found by** an independent tester of the operator's tools.

**How it showed.** A Delta table in `STORE/orders` was imported as `history`. `create orders` wrote into that folder, and `recover` later called it removable.

**Cause.** A folder counted as vacant unless it had one of Ledgerline's logs.

**Fix.** The catalog notes each folder that holds a root. `OccupiedFolders` also looks for Delta, Iceberg and Hudi tables and for backups, in up to 64 folders. The new table then gets `NAME~<id>`.

**Test.** `OccupiedFoldersTest`.

**Cost.** Two more requests for a name's first create.
