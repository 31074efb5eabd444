# Vacuum reported files as deleted that MinIO's listing had left out

Fixed for files that vacuum asks for one by one.

**Found by** a model tester: in a versioned bucket, the dead file `U+FFFD/z` was reported as deleted, and stayed.

**Cause.** The character was a wrong guess: that name alone is listed and deleted. MinIO lists no key that lies under another object's key, such as `a/z` beside `a`, and lists `x__XLDIR__` as `x/`. Vacuum found such a file with a HEAD, listed no version of it, and so deleted none.

**Fix.** An object that was found but not listed is deleted by the version id that a HEAD gives, and looked for again afterwards, since an older version may have come to light.

**Test.** `MinioLockTest.inAVersionedBucketAnOddNameIsDeletedToo`.

**Cost.** Two HEADs for each version of such a file, and nothing for others.
