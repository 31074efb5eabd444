# An overwrite from the table itself lost appends if its rows went through an RDD or a checkpoint

Fixed. Listed as clients/06. Breaks E4, B3.

**Found by** the independent test of the clients and connectors.

**How it showed.** `distinct().localCheckpoint()`, an append by another process, then an overwrite: the appended row was
gone.

**Cause.** The connector looked for its table only in the statement's plan, and otherwise removed the files of the newest
version.

**Fix.** `Provenance` follows an RDD's lineage to the scans, and listens to Spark to note what each checkpoint read before
its lineage is cut. An overwrite from two versions of its table is refused,
since neither choice of files is right. [Another guard](spark-rows-that-lose-their-origin.md) covers the ways on which Spark keeps no
trace.

**Test.** `ReadsOfTheTargetTest`, for seven ways.

**Cost.** The driver keeps a small note for each checkpoint or RDD that is made from a table, and for each job over one. An
overwrite or a `MERGE` of rows that were checkpointed from its own target can now fail with `conflict`, also against an
earlier write of the same job.
