# `recover` took an old backup that lay inside the folder it was given

Fixed. Broke the promise that `recover` names several copies that fit.

**Found by** an independent model tester (`verification/finds/operator/20`).

**How it showed.** One backup had gone to `VAULT/t/t` by a slip. `recover t --from VAULT/t` took it in place of the newer ones in `VAULT/t`.

**Cause.** `--from` may be a store or one table's folder, and the first meaning that fitted won, for backups as for logs.

**Fix.** Both meanings give candidates, so the command names them and changes nothing.

**Test.** `LastingBackupsTest.aBackupInsideTheFolderOfOthersIsNotTakenForThem`.

**Cost.** One more listing.
