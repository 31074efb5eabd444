# A backup could not go to a bucket in another region

Fixed in the commands and coordinators. Tried against a relay that redirects as Amazon documents, and not at Amazon.

**Found by** a model tester.

**How it showed.** With either bucket's region in `AWS_REGION`, `backup` failed at the other bucket, and said to set `AWS_REGION`.

**Cause.** A process had one client, which followed no redirect.

**Fix.** The SDK's own access across regions. Direct calls copy the request that the SDK last sent to their bucket, and so its region.

**Cost.** One more request for each such bucket and process.

**Test.** `ServerWaysTest.eachBucketIsAskedInItsOwnRegion`.
