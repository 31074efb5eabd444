# One cut 404 from S3 ended a backup

Fixed.

**Found by** independent testers, as a lead.

**How it showed.** Behind a proxy that cut replies, `backup` and a starting coordinator gave up on a 404 without a code.

**Cause.** Only S3's code tells an absent object from an absent bucket, so the answer was rightly not believed. But the request was not repeated either.

**Fix.** A 404 or 400 without a code is tried again, like a 500.

**Test.** `S3FaultTest.aRefusalWhoseBodyWasCutOffIsAskedAgain`.

**Cost.** An endpoint that is no S3 server is given up about a second later.
