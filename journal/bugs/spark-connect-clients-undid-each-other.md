# Clients of one Spark Connect server undid each other's commits

Fixed.

**Found by** a model tester.

**How it showed.** One client collected or copied a table, another inserted a row, and the first one's overwrite or `NOT IN` removed it.

**Cause.** Reads and own commits were remembered for the whole `SparkContext`, so every client's commit was the program's own.

**Fix.** `Programs` keeps them for each client's session, which Spark Connect names in a job tag that streams inherit. Other sessions stay one program, since they can pass frames and lists to each other. That includes the connections of a Thrift server.

**Test.** `StaleRowsTest.toAClientOfSparkConnectAnotherIsAnotherWriter` sets the tag as the server does.

**Cost.** What one Connect session has read no longer guards another's write.

**The fix lost a guard at first.** A model tester found that a client's `cache().collect()` no longer counted, so an overwrite from those rows removed another's append. Spark plans that scan on a thread without the client's tag, and the collect plans none.
The listener now tells the client from the execution's own tags, and dates such a read by its query (`StaleRowsTest.aClientsCacheCountsThoughItsScanNamesNoClient`).
