# Python's append ignored the encryption that was asked for

Fixed by a refusal. Shown by `verification/finds/clients/02`. Breaks F8.

**Found by** an independent model tester.

**How it showed.** With `LEDGERLINE_S3_SSE` set, rows were stored without the operator's key.

**Cause.** The package never read the variables, and pyarrow's S3 client has no setting for those headers.

**Fix.** An append is refused before anything is stored, with the remedy: the bucket's default encryption, or the command.

**Test.** `test_nothing_is_stored_without_the_encryption_that_is_asked_for`.

**Cost.** Python cannot write to a bucket whose policy demands the headers, as before. Sending them would need a second S3 client.
