# A refusal had Iceberg's writers delete committed files

Fixed. Listed as writers/05 and writers/06. Breaks E24, R5 and B3.

**Found by** an independent model tester.

**How it showed.** An append landed, its reply was lost, and the table was packed. The repeat was told that it might delete its files, one of which was live.
Stock Spark did so by itself when it replayed a batch after a restore, and a tagged version lost its file.

**Cause.** A refusal proves only that no request with the same key lands. The same files come under other keys too.

**Fix.** No reply allows a deletion. Java's writers go by the error's body, which now names only exceptions after which they keep their files.
A conflict reaches them as an unknown outcome, since the rows may well be in the table. Vacuum takes what no version lists, under its claim.

Looking the paths up first would not have done: a request under another key may have read the footers, and land just after the deletion.

**Test.** `SparkAppendTest.noRefusalHasAWriterDeleteFilesThatAnEarlierAppendCommitted`.

**Cost.** Refused files stay for the retention, and at least a day. Iceberg for Java no longer retries a conflict by itself.
