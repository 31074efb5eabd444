# Tests that could fail on a slow machine

Fixed. Breaks no promise.

**Found by** a review of the tests, by reading. None of these was seen to fail.

**How it showed.** Tests of S3 count requests or script their order, and a request that outlasted the first deadline of 0.75 s
would have added one. `FailoverTest` counted requests across real sleeps. `StoreCheckTest` needed two threads to meet within 50 ms.

**Cause.** Each let real time decide what its script should have.

**Fix.** Behind `FaultyRelay`, an attempt's deadline takes effect only once the relay has left a request unanswered. The client's
watchdog now reads the same clock as its endpoints, which the test of long work moves by hand. The test of an idle client
waits for the first probe, and then allows no more probes than attempts. The racing store holds two creates until both have looked.

The sleeps in `HttpListenerTest` and `CoresTest` stay. They only make something last at least so long, and a longer one changes no result.

**Test.** Those named, with `S3FaultTest`, `VersionedBucketTest` and `FetchedEntriesTest`.

**Cost.** A test that wants a slow reply to time out must call `FaultyRelay.enforceDeadlines`.
