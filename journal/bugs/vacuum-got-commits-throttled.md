# Vacuum's deletes got the log's writes throttled

Fixed.

**How it showed.** In a mock bucket that allows 3,500 writes a second, a vacuum of 60,000 files offered 25,000 to 28,000 in one second. About 200 of the log's PUTs were refused, and commits took up to 2.1 s.
That each key of a batch counts as a write is the experience of Hadoop's S3 client (HADOOP-17935); no page of Amazon's was found that says so.

**Cause.** Batches of 1,000 went side by side, each backed off alone, and pacing counted bytes.
A batch that got `SlowDown` also counted as unanswered, so its paths were claimed for good, in a run that only grows.

**Fix.** `DeleteBudget` lies in `Bucket`, so it covers vacuum, cleanup, versions and repeats alike: 2,000 keys a second, in batches of 250, halved when any write is throttled. Deletes of up to 16 keys never wait, since a takeover makes such.
`SlowDown` is an answer. Any other 503 may be a proxy's, and still leaves the delete in doubt.
The same vacuum now offers at most 2,014 writes a second, nothing is refused, and the longest of 330 commits took 0.15 s (one run).

**Cost.** That vacuum takes 30 s, also on a server without such a limit, or a prefix that Amazon has split. Letting the rate grow until the first refusal would be faster there, but the log's writes share that refusal. It was not built.
Processes share no budget, so two that vacuum under one prefix are throttled until both have halved.

**Test.** `DeleteBudgetTest`.
